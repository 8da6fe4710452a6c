"""Runs the files in program_cases/, in which a line that is not indented starts a statement."""

import re
from pathlib import Path

import pytest

from differential.client import Client, Endpoint
from differential.dumps import find_dump_differences
from differential.outcome import Outcome, find_difference
from differential.runner import open_clients, open_databases
from differential.statement import Statement
from harness.sql import get_error_number, query_rows

CASE_PATHS = sorted((Path(__file__).parent / "program_cases").glob("*.sql"))


def read_statements(path: Path) -> list[Statement]:
    return [Statement(sql, path.stem, is_ordered="ORDER BY" in sql)
            for sql in re.split(r"\n(?! )", path.read_text().strip())]


def list_warnings(client: Client, outcome: Outcome) -> list[object]:
    if not (outcome, *outcome.later_results)[-1].warning_count:
        return []
    return [row[:2] for row in client.run_statement(Statement("SHOW WARNINGS", "")).rows
            if b"Event scheduler is switched off" not in (row[2] or b"")]


@pytest.mark.parametrize("path", CASE_PATHS, ids=lambda path: path.stem)
def test_case(oracle: Endpoint, subject: Endpoint, path: Path) -> None:
    with open_clients(oracle, subject, "programs") as clients:
        differences = []
        for statement in read_statements(path):
            outcomes = [client.run_statement(statement) for client in clients]
            warnings = list(map(list_warnings, clients, outcomes))
            if (difference := find_difference(statement, *outcomes)) or warnings[0] != warnings[1]:
                differences.append(f"{statement}\n  => {difference or warnings}")
        assert not differences, "\n".join(differences)


@pytest.mark.parametrize("row_count", [2, 10])
def test_select_into_of_an_ordered_join(
    oracle: Endpoint, subject: Endpoint, row_count: int
) -> None:
    joins = ("JOIN t other USING (id, a, z, s)", "JOIN t other USING (id)", "JOIN t other",
             "JOIN t other USING (z)", "LEFT JOIN t other USING (z)",
             "JOIN t other ON other.id = 1")
    rows = ", ".join(f"({number}, {number}, 0, 'x')" for number in range(1, row_count + 1))
    errors = []
    with open_databases(oracle, subject, "joins") as connections:
        for connection in connections:
            query_rows(connection,
                       "CREATE TABLE t (id INT PRIMARY KEY, a INT, z INT, s VARCHAR(9), KEY (a))")
            query_rows(connection, f"INSERT INTO t VALUES {rows}")
            query_rows(connection, "ANALYZE TABLE t")
            errors.append({(join, order): get_error_number(
                connection, "BEGIN NOT ATOMIC DECLARE quotient INT;"
                f" SELECT t.a / t.z INTO quotient FROM t {join} {order} LIMIT 1; END")
                for join in joins for order in ("", "ORDER BY t.id DESC")})
    assert errors[1] == errors[0]


MIXES_BOTH_VALUES = pytest.mark.xfail(
    strict=True, raises=AssertionError,
    reason="journal/bugs/select_into_depends_on_mariadbs_plan.md")


@pytest.mark.parametrize("query", [
    "SELECT DISTINCT 2, @a + 1", "SELECT DISTINCT id, @a + n FROM t WHERE id = 2",
    "SELECT id, @a + id FROM t WHERE n = 20 GROUP BY id",
    "SELECT id, @a + id FROM t WHERE id > 2 GROUP BY n",
    "SELECT id, @a + id FROM t GROUP BY id HAVING id = 2",
    "SELECT DISTINCT id, @a + id FROM t WHERE n = 20",
    "SELECT DISTINCT n, @a + n FROM t WHERE id > 2",
    pytest.param("SELECT 2, (SELECT COUNT(*) FROM t WHERE id <= @a)", marks=MIXES_BOTH_VALUES),
    pytest.param("SELECT 2, ROUND(1.234, @a)", marks=MIXES_BOTH_VALUES),
], ids=["distinct", "distinct_row", "unique_group", "other_group", "constant_group",
        "distinct_key", "distinct_column", "range", "scale"])
def test_select_into_reads_an_earlier_target(
    oracle: Endpoint, subject: Endpoint, query: str
) -> None:
    statements = [
        "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "SET @a = 1",
        "INSERT INTO t VALUES (1, 10), (2, 20), (3, 30)", f"{query} INTO @a, @b", "SELECT @b + 0"]
    with open_databases(oracle, subject, "targets") as connections:
        expected, actual = ([query_rows(connection, statement) for statement in statements][-1]
                            for connection in connections)
    assert actual == expected


def test_dump_with_programs_loads_in_both_directions(oracle: Endpoint, subject: Endpoint) -> None:
    with open_clients(oracle, subject, "programs") as clients:
        statements = [statement for path in CASE_PATHS if path.stem in ("metadata", "flow_control")
                      for statement in read_statements(path)]
        for client in clients:
            for statement in statements:
                client.run_statement(statement)
            connection = client.get_connection("latin1")
            for sql in (
                "SET NAMES latin1, sql_mode = 'ANSI_QUOTES'", "CREATE TABLE t (s TEXT)",
                "CREATE TRIGGER b BEFORE INSERT ON t FOR EACH ROW SET NEW.\"s\" = 'é'",
                "CREATE TRIGGER a BEFORE INSERT ON t FOR EACH ROW BEGIN DO 1; DO 2; END",
                "CREATE TRIGGER c BEFORE INSERT ON t FOR EACH ROW PRECEDES b DO 3",
                "CREATE FUNCTION accent() RETURNS TEXT RETURN 'é'",
            ):
                connection.query(sql.encode("latin1"))
        differences = list(find_dump_differences(*clients))
        assert not differences, "\n".join(map("\n".join, differences))


def test_prepared_call_returns_out_parameters(oracle: Endpoint, subject: Endpoint) -> None:
    with open_clients(oracle, subject, "programs") as clients:
        for client in clients:
            client.get_connection().query(
                "CREATE PROCEDURE p(a INT, OUT b DECIMAL(5,2), INOUT c TEXT)"
                " BEGIN SELECT a; SET b = a / 4, c = CONCAT(c, '!'); END")
        call = Statement("CALL p(?, ?, ?)", "", parameters=("5", "NULL", "'x'"))
        expected, actual = (client.run_statement(call) for client in clients)
        assert actual.later_results[0].rows == ((b"1.25", b"x!"),)
        assert find_difference(call, expected, actual) is None
