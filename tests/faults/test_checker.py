"""Shows that the history checker accepts a correct history and detects each kind of violation."""

import copy

import pytest

from faults.checker import find_violations
from faults.history import COUNTER_COUNT, DATABASES, AccountState, Operation, Outcome


def make_correct_run():
    """Two increments of counter 0, the second with an unknown outcome, then a read."""
    counters = [{"id": str(index), "value": "0"} for index in range(COUNTER_COUNT)]
    logs = {name: [] for name in DATABASES}
    events = []

    def append_commit(sequence, changes_by_database):
        for name, changes in changes_by_database.items():
            logs[name].append({
                "position": len(logs[name]) + 1, "sequence": sequence,
                "transaction_id": str(sequence), "databases": list(changes_by_database),
                "changes": copy.deepcopy(changes),
            })

    append_commit(1, {"shop": [{"table": "counters", "after": row} for row in counters]})
    history = []
    for value, outcome in [(1, Outcome.OK), (2, Outcome.UNKNOWN)]:
        events.append({"token": f"t{value}", "counter": "0", "value": str(value)})
        insert = {"table": "events", "after": events[-1]}
        before, counters[0] = counters[0], {"id": "0", "value": str(value)}
        update = {"table": "counters", "before": before, "after": counters[0]}
        append_commit(value + 1, {"shop": [update, insert], "ledger": [insert]})
        history.append(Operation(
            value, value + 0.5, outcome, token=f"t{value}", databases=DATABASES, counters={0: value}
        ))
    history.append(Operation(
        3, 4, Outcome.OK, counters={0: 2, 1: 0, 2: 0, 3: 0}, ledger_counters={0: 2}
    ))
    tables = {"shop": {"counters": counters, "events": events}, "ledger": {"events": list(events)}}
    return history, AccountState(logs, tables)


def test_correct_run_has_no_violation():
    assert find_violations(*make_correct_run()) == []


DEFECTS = {
    "P1: an acknowledged write is in no":
        lambda history, state: history.append(Operation(5, 6, Outcome.OK, token="lost")),
    "P1: an uncommitted write":
        lambda history, state: setattr(history[1], "outcome", Outcome.FAILED),
    "P1: a write is logged twice":
        lambda history, state: state.logs["ledger"].append(state.logs["ledger"][0]),
    "P1: a read saw an uncommitted": lambda history, state: history[2].counters.update({1: 1}),
    "P2: positions": lambda history, state: state.logs["shop"][2].update(position=4),
    "P2: sequences do not": lambda history, state: state.logs["shop"][0].update(sequence=9),
    "P2: wrong before image":
        lambda history, state: state.logs["shop"][2]["changes"][0]["before"].update(value="7"),
    "P2: replay differs": lambda history, state: state.tables["ledger"]["events"].pop(),
    "P2: transactions share": lambda history, state: state.logs["ledger"][0].update(sequence=1),
    "P2: a write is logged before":
        lambda history, state: vars(history[1]).update(start=0, end=0.5, outcome=Outcome.OK),
    "P3: an increment": lambda history, state: history[1].counters.update({0: 1}),
    "P4: stale read": lambda history, state: history[2].counters.update({0: 0}),
    "P5: a transaction": lambda history, state: state.logs["ledger"].pop(),
    "P5: a snapshot": lambda history, state: history[2].ledger_counters.update({0: 1}),
}


@pytest.mark.parametrize("expected_prefix", DEFECTS)
def test_defect_is_detected(expected_prefix):
    history, state = make_correct_run()
    DEFECTS[expected_prefix](history, state)
    violations = find_violations(history, state)
    assert any(violation.startswith(expected_prefix) for violation in violations), violations
