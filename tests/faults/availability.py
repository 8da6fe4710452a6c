"""Checks that errors, stalls and failed moves are only those that a fault explains."""

import itertools
import math
from collections import defaultdict
from typing import Iterator, Union

from faults.history import ETCD_MEMBER_FAULTS, EXTERNAL_FAULT, Fault, Move, Operation, Outcome

NO_REACHABLE_OWNER, ROLLED_BACK = 1053, 1213
CANNOT_CONNECT, SERVER_GONE, CONNECTION_LOST = 2003, 2006, 2013
CONNECTION_ERRORS = {CANNOT_CONNECT, SERVER_GONE, CONNECTION_LOST}


def can_fail_request(fault: Fault, request: Union[Operation, Move]) -> bool:
    return fault.kind not in ETCD_MEMBER_FAULTS and fault.overlaps(request.start, request.end)


def is_error_allowed(operation: Operation, fault: Fault) -> bool:
    """Follows the table under "Failures" in docs/clients.md."""
    if not can_fail_request(fault, operation):
        return False
    if fault.kind == EXTERNAL_FAULT:
        return operation.error_number in {NO_REACHABLE_OWNER, ROLLED_BACK, *CONNECTION_ERRORS}
    if operation.server in fault.killed_servers and operation.error_number in CONNECTION_ERRORS:
        return True
    # Only an increment's replay can differ, and no statement is sent to a third owner.
    may_roll_back = operation.role == "increment" or len(fault.killed_servers) > 1
    may_roll_back |= any(
        operation.start <= kill_time <= operation.end for kill_time in fault.repeated_kill_times)
    return operation.error_number == ROLLED_BACK and may_roll_back


def check_errors(history: list[Operation], faults: list[Fault]) -> Iterator[str]:
    for operation in history:
        if operation.error and not any(is_error_allowed(operation, fault) for fault in faults):
            yield f"P3: no fault explains an error: {operation}"


def check_moves(moves: list[Move], faults: list[Fault]) -> Iterator[str]:
    for move in moves:
        if math.isinf(move.end):
            yield f"P3: a move did not end: {move}"
        elif move.error and not any(can_fail_request(fault, move) for fault in faults):
            yield f"P3: no fault explains a failed move: {move}"
    if not any(move.has_changed_owner for move in moves):
        yield f"P3: no move changed the owner: move_count={len(moves)}"


def group_by_client(history: list[Operation]) -> dict[tuple[str, str], list[Operation]]:
    """The keys are (server, role)."""
    clients = defaultdict(list)
    for operation in history:
        clients[operation.server, operation.role].append(operation)
    return clients


def check_progress(history: list[Operation]) -> Iterator[str]:
    for (server, role), operations in group_by_client(history).items():
        if not any(operation.outcome is Outcome.OK for operation in operations):
            yield f"P3: a client made no progress: server={server} role={role}"


def list_gaps(operations: list[Operation], success_times: list[float]) -> list[tuple[float, float]]:
    """Splits the time that `operations` span at each of `success_times`."""
    return list(itertools.pairwise([
        min(operation.start for operation in operations),
        *sorted(success_times),
        max(operation.end for operation in operations),
    ]))


def get_excused_until(server: str, role: str, fault: Fault) -> float:
    """Returns the time until which `fault` may stall the client of `role` at `server`.

    An increment can wait for a row lock that a client of another server holds, while that server is
    silent.
    """
    is_excused = fault.exceeds_redundancy or server in fault.killed_servers | fault.silent_servers
    return fault.undo_time if is_excused or (role == "increment" and fault.silent_servers) else 0


def measure_stalls(history: list[Operation], faults: list[Fault]) -> list[float]:
    """Returns the longest stall that overlaps each fault, and last the longest that overlaps none.

    A stall is a gap between the account's acknowledged writes, or between one client's operations
    that end without an error.
    """
    stalls = [0.0] * (len(faults) + 1)

    def record_gaps(gaps: list[tuple[float, float]], excused_until: list[float]) -> None:
        for start, end in gaps:
            indexes = [index for index, fault in enumerate(faults) if fault.overlaps(start, end)]
            stall = end - max([start, *(excused_until[index] for index in indexes)])
            for index in indexes or [len(faults)]:
                stalls[index] = max(stalls[index], stall)

    record_gaps(list_gaps(history, [
        operation.end for operation in history
        if operation.token and operation.outcome is Outcome.OK
    ]), [fault.undo_time if fault.exceeds_redundancy else 0 for fault in faults])
    for (server, role), operations in group_by_client(history).items():
        success_times = [operation.end for operation in operations if not operation.error]
        record_gaps(
            list_gaps(operations, success_times),
            [get_excused_until(server, role, fault) for fault in faults],
        )
    return stalls
