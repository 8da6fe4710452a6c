"""A quick subset of the generated statements, and checks that the comparison can fail."""

import re
from dataclasses import replace
from typing import Optional

import pytest

from differential import dumps
from differential.client import Endpoint
from differential.outcome import Outcome, find_difference
from differential.runner import SCENARIO_NAMES, SeedRunner, open_clients, run_seed
from differential.statement import Statement

RESULT = Outcome(type_families=("text",), metadata=((253, 80, 0),), rows=((b"a",), (b"b",)))


@pytest.mark.parametrize("seed", range(20))
def test_seed(oracle: Endpoint, subject: Endpoint, seed: int) -> None:
    assert [str(difference) for difference in run_seed(oracle, subject, seed).differences] == []


@pytest.mark.parametrize("seed", range(20, 27))
def test_seed_with_prepared_statements(oracle: Endpoint, subject: Endpoint, seed: int) -> None:
    report = run_seed(oracle, subject, seed, is_prepared=True)
    assert [str(difference) for difference in report.differences] == []


@pytest.mark.parametrize("seed, name", [
    (0, None), (1, None), (2, None), (3, None), (4, None),
    (0, "cascades"), (0, "joined writes"), (0, "time zones"), (0, "views"),
])
def test_seed_with_audit_triggers(
    oracle: Endpoint, subject: Endpoint, seed: int, name: Optional[str]
) -> None:
    report = run_seed(oracle, subject, seed, scenario_name=name, is_audited=True)
    assert [str(difference) for difference in report.differences] == []


@pytest.mark.parametrize("name", SCENARIO_NAMES)
def test_scenario(oracle: Endpoint, subject: Endpoint, name: str) -> None:
    report = run_seed(oracle, subject, 0, scenario_name=name)
    assert [str(difference) for difference in report.differences] == []
    assert report.error_count < report.statement_counts.total() / 2
    assert report.dump_count == 1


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
    with open_clients(oracle, subject, "changed", is_prepared) as clients:
        clients[0].get_connection().query("SET div_precision_increment = 5")
        runner = SeedRunner(0, *clients)
        runner.run()
    assert runner.report.differences


@pytest.mark.parametrize("name, pattern, replacement", [
    ("variables", r":= @v \+", ":= ROUND(@v) +"),
    ("parameters", r"quantity \* \?", "quantity * CAST(? AS SIGNED)"),
    ("time zones", r"NOW\(\)", "(NOW() + INTERVAL 0 SECOND)"),
    ("time zones", r"HOUR\(at\)\)", "HOUR(at)) STORED"),
    ("engines", r"(ALTER TABLE pages ENGINE) \w+", r"\1 InnoDB"),
    ("cascades", r"AS \(team \*", "AS (id *"),
    ("views", r"^SELECT \* FROM available$", "SELECT * FROM stock WHERE n > 1"),
    ("programs", r"CONTINUE HANDLER", "EXIT HANDLER"),
    ("grants", r"^GRANT .* ON", "GRANT ALL ON"),
])
def test_scenario_detects_its_fault(
    oracle: Endpoint, subject: Endpoint, monkeypatch: pytest.MonkeyPatch, name: str, pattern: str,
    replacement: str,
) -> None:
    """Rewriting the statements for tenantdb imitates a server that has the fault."""
    with open_clients(oracle, subject, "faulty") as clients:
        run_unchanged = clients[1].run_statement
        monkeypatch.setattr(clients[1], "run_statement", lambda statement: run_unchanged(
            replace(statement, sql=re.sub(pattern, replacement, statement.sql))))
        runner = SeedRunner(0, *clients)
        runner.run(name)
    assert name in {difference.category for difference in runner.report.differences}


@pytest.mark.parametrize("original, damaged", [
    (b"(41)", b"(42)"), (b"DEFAULT 7", b"DEFAULT 8"), (b"CREATE TABLE", b"CREATE TABEL"),
])
def test_damaged_dump_is_detected(
    oracle: Endpoint, subject: Endpoint, monkeypatch: pytest.MonkeyPatch, original: bytes,
    damaged: bytes,
) -> None:
    with open_clients(oracle, subject, "dumped") as clients:
        for client in clients:
            client.get_connection().query("CREATE TABLE t (n INT DEFAULT 7) SELECT 41 AS n")
        assert list(dumps.find_dump_differences(*clients)) == []
        contents = {client: dumps.create_dump(client) for client in clients}
        contents[clients[1]] = contents[clients[1]].replace(original, damaged)
        monkeypatch.setattr(dumps, "create_dump", contents.get)
        assert len(list(dumps.find_dump_differences(*clients))) == 2
