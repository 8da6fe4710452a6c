"""Stored programs whose results differ from MariaDB's. Each case names its journal record."""

import pytest

from differential.client import Endpoint
from differential.runner import open_databases
from harness.sql import query_rows

# The last statement of each is compared.
CASES = {
    "default_keyword_reads_previous_row_in_mariadb": [
        "CREATE TABLE t (a INT DEFAULT (b * 2), b INT DEFAULT 3)",
        "INSERT INTO t VALUES (DEFAULT, 5), (DEFAULT, 7)", "SELECT * FROM t ORDER BY b"],
}


@pytest.mark.parametrize("name", [
    pytest.param(name, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason=f"journal/bugs/{name}.md"))
    for name in CASES])
def test_result_equals_mariadbs(oracle: Endpoint, subject: Endpoint, name: str) -> None:
    with open_databases(oracle, subject, "open_bugs") as connections:
        expected, actual = ([query_rows(connection, statement) for statement in CASES[name]][-1]
                            for connection in connections)
    assert actual == expected
