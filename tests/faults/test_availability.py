"""Shows that the checks of errors, moves and stalls accept a correct history and can fail."""

import math

import pytest

from faults.availability import check_errors, check_moves, check_progress, measure_stalls
from faults.history import Fault, Move, Operation, Outcome

KILL = Fault("kill_server", 10, 14, killed_servers={"s0"}, undo_time=14)
PAUSE = Fault("pause_server", 10, 14, silent_servers={"s0"}, undo_time=14)
SLOW_RECOVERY = Fault("kill_server", 10, 25, killed_servers={"s0"}, undo_time=14)
TWO_KILLS = Fault("kill_two_servers", 10, 25, {"s0", "s2"}, undo_time=14, exceeds_redundancy=True)


@pytest.mark.parametrize("start, server, role, error_number, is_committing, is_allowed", [
    (11, "s0", "read", 2003, False, True),
    (11, "s0", "insert", 2013, True, True),
    (11, "s1", "insert", 2013, True, False),
    (11, "s1", "increment", 1213, False, True),
    (15, "s1", "increment", 1213, False, False),
    (11, "s1", "read", 1213, False, False),
    (11, "s1", "read", 2003, False, False),
    (11, "s1", "read", 2013, False, False),
    (11, "s1", "insert", 1213, True, False),
    (11, "s0", "read", 1146, False, False),
])
def test_only_documented_errors_are_allowed(
    start, server, role, error_number, is_committing, is_allowed
):
    operation = Operation(
        start, start + 1, error="message", error_number=error_number, server=server, role=role,
        is_committing=is_committing,
    )
    assert len(list(check_errors([operation], [KILL]))) == (0 if is_allowed else 1)


@pytest.mark.parametrize("kill_time, violation_count", [(10.5, 1), (11.5, 0), (12.5, 1)])
def test_repeated_kill_explains_only_the_operation_that_it_interrupts(kill_time, violation_count):
    fault = Fault("kill_during_recovery", 10, 14, {"s0"}, repeated_kill_times=[kill_time])
    operation = Operation(11, 12, error="message", error_number=1213, server="s1", role="read")
    assert len(list(check_errors([operation], [fault]))) == violation_count


@pytest.mark.parametrize("moves, expected", [
    ([Move(1, 2, has_changed_owner=True), Move(9, 11, "error")], []),
    ([Move(1, 2, has_changed_owner=True), Move(15, 16, "error")], ["no fault explains"]),
    ([Move(1, 2, has_changed_owner=True), Move(9, math.inf, "error")], ["did not end"]),
    ([Move(1, 2), Move(9, 11, "error")], ["no move changed"]),
])
def test_moves_must_complete_outside_faults(moves, expected):
    for violation, text in zip(check_moves(moves, [KILL]), expected, strict=True):
        assert text in violation


def test_fault_of_one_etcd_member_explains_nothing():
    faults = [Fault("kill_etcd", 10, 14)]
    assert list(check_moves([Move(1, 2, has_changed_owner=True), Move(11, 12, "error")], faults))
    operation = Operation(11, 12, error="message", error_number=1213, role="increment")
    assert list(check_errors([operation], faults))


def make_client_history(server, role, stall=(0, 0)):
    """One write ends at each second up to 30, except between the two times of `stall`."""
    return [
        Operation(end - 1, end, Outcome.OK, token="t", server=server, role=role)
        for end in range(1, 31) if not stall[0] < end < stall[1]
    ]


def test_each_client_must_make_progress():
    history = make_client_history("s0", "insert")
    assert not list(check_progress(history))
    assert list(check_progress([*history, Operation(1, 2, server="s1", role="insert")]))


@pytest.mark.parametrize("fault, server, role, stall, expected", [
    (KILL, "s1", "read", (10, 13), [3, 1]),
    (KILL, "s1", "increment", (10, 15), [5, 1]),
    (KILL, "s1", "read", (13, 20), [7, 1]),
    (KILL, "s1", "read", (20, 25), [1, 5]),
    (KILL, "s0", "read", (10, 14), [1, 1]),
    (KILL, "s0", "read", (10, 18), [4, 1]),
    (SLOW_RECOVERY, "s0", "read", (10, 18), [4, 1]),
    (TWO_KILLS, "s1", "read", (10, 14), [1, 1]),
    (TWO_KILLS, "s1", "read", (10, 18), [4, 1]),
    (PAUSE, "s1", "increment", (10, 14), [1, 1]),
    (PAUSE, "s1", "insert", (10, 14), [4, 1]),
])
def test_stall_of_one_client_is_measured(fault, server, role, stall, expected):
    history = make_client_history("s2", "insert") + make_client_history(server, role, stall)
    assert measure_stalls(history, [fault]) == expected


def test_stall_of_the_account_is_measured_even_if_every_client_may_stall():
    assert measure_stalls(make_client_history("s0", "insert", (10, 14)), [KILL]) == [4, 1]
