"""A quick subset of the generated statements, and checks that the comparison can fail."""

from dataclasses import replace

import pytest

from differential.outcome import Outcome, find_difference
from differential.runner import Endpoint, SeedRunner, open_databases, run_seed
from differential.statement import Statement

RESULT = Outcome(type_families=("text",), metadata=((253, 80, 0),), rows=((b"a",), (b"b",)))


@pytest.mark.parametrize("seed", range(20))
def test_seed(oracle: Endpoint, subject: Endpoint, seed: int) -> None:
    assert [str(difference) for difference in run_seed(oracle, subject, seed).differences] == []


@pytest.mark.parametrize("seed", range(20, 27))
def test_seed_with_prepared_statements(oracle: Endpoint, subject: Endpoint, seed: int) -> None:
    report = run_seed(oracle, subject, seed, is_prepared=True)
    assert [str(difference) for difference in report.differences] == []


@pytest.mark.parametrize("actual", [
    replace(RESULT, error_number=1064),
    replace(RESULT, affected_row_count=1),
    replace(RESULT, type_families=("binary",)),
    replace(RESULT, metadata=((253, 81, 0),)),
    replace(RESULT, rows=((b"a",),)),
    replace(RESULT, rows=((b"b",), (b"a",))),
    replace(RESULT, rows=((b"A",), (b"b",))),
    replace(RESULT, rows=((None,), (b"b",))),
])
def test_difference_is_detected(actual: Outcome) -> None:
    statement = Statement("SELECT", "selection", is_ordered=True, has_exact_metadata=True)
    assert find_difference(statement, RESULT, RESULT) is None
    assert find_difference(statement, RESULT, actual) is not None


@pytest.mark.parametrize("is_prepared", [False, True])
def test_changed_semantics_are_detected(
    oracle: Endpoint, subject: Endpoint, is_prepared: bool
) -> None:
    with open_databases(oracle, subject, "changed_semantics") as connections:
        connections[0].query("SET div_precision_increment = 5")
        runner = SeedRunner(0, *connections, is_prepared=is_prepared)
        runner.run()
    assert runner.report.differences
