"""The errors that a combined fault explains only in narrow circumstances."""

import pytest

from histories.checker import list_allowed_errors
from histories.record import ACCESS_DENIED, CONNECTION_LOST, Fault, Operation, Record

FAULT = dict(
    kind="combined", start=10, end=20, affected_members=[], killed_members=["s0", "s1"],
    stalled_members=[], server_fault_count=2, server_fault_times=[11, 12],
    empty_server_starts={"s1": 13}, rebuild_time=15,
)
OPERATIONS = {
    CONNECTION_LOST: dict(member="g0", start=11.5, end=13, ends_inside_row=True),
    ACCESS_DENIED: dict(member="s1", start=14, end=14.1),
}


@pytest.mark.parametrize("error, operation_fields, fault_fields", [
    (CONNECTION_LOST, {"ends_inside_row": False}, {}),
    (CONNECTION_LOST, {"start": 12.5}, {}),
    (CONNECTION_LOST, {}, {"server_fault_count": 1}),
    (ACCESS_DENIED, {"member": "s0"}, {}),
    (ACCESS_DENIED, {"statement": "DO 0"}, {}),
    (ACCESS_DENIED, {"start": 12, "end": 12.5}, {}),
    (ACCESS_DENIED, {"start": 16, "end": 17}, {}),
    (ACCESS_DENIED, {}, {"rebuild_time": 0}),
])
def test_each_condition_of_an_exemption_is_required(error, operation_fields, fault_fields):
    def is_allowed(operation, fault):
        record = Record([], [Fault(**fault)], {}, [], {}, [], 0, {})
        return error in list_allowed_errors(record, Operation("streamed_result", "", **operation))

    assert is_allowed(OPERATIONS[error], FAULT)
    assert not is_allowed(OPERATIONS[error] | operation_fields, FAULT | fault_fields)
