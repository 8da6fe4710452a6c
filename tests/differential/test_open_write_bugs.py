"""Writes whose results differ from MariaDB's. Each case names its journal record."""

import pytest

from differential.client import Endpoint
from differential.runner import open_databases
from harness.sql import get_error_number, query_rows

# The statements' error numbers are compared, and then the rows of table t.
CASES = {
    "table_expressions_ignore_div_precision_increment": [
        "SET div_precision_increment = 12",
        "CREATE TABLE t (a INT, b INT, quotient DECIMAL(20, 12) AS (a / b) STORED)",
        "INSERT INTO t (a, b) VALUES (1, 3)"],
    "default_reads_null_for_constant_expression": [
        "CREATE TABLE t (base INT DEFAULT (2 * 3), total INT DEFAULT (base + 1))",
        "INSERT INTO t (total) VALUES (DEFAULT)"],
}


@pytest.mark.parametrize("name", [
    pytest.param(name, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md"))
    for name in CASES])
def test_write_equals_mariadbs(oracle: Endpoint, subject: Endpoint, name: str) -> None:
    with open_databases(oracle, subject, "open_writes") as connections:
        expected, actual = (
            ([get_error_number(connection, statement) for statement in CASES[name]],
             query_rows(connection, "SELECT * FROM t")) for connection in connections)
    assert actual == expected
