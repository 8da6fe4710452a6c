"""Stores every literal of data.py in a column of every type, in strict and non-strict mode."""

import pytest

from differential import data
from differential.client import Endpoint
from differential.outcome import find_difference, run_statement
from differential.runner import open_databases
from differential.statement import Statement

STRINGS = {
    data.Kind.DATETIME: data.DATES + data.IRREGULAR_DATES,
    data.Kind.TIME: data.TIMES_OF_DAY + data.DURATIONS + data.IRREGULAR_TIMES,
    data.Kind.JSON: data.DOCUMENTS,
}
COLUMN_TYPES = {sql: kind for kind, types in data.COLUMN_TYPES.items() for sql in types}


def list_literals(kind: data.Kind) -> list[str]:
    if kind in STRINGS:
        return ["0", "20200102", "102030", *(f"'{text}'" for text in STRINGS[kind])]
    return [*map(str, (-1, 0, 1, 3, 70, *data.INTEGERS)), *data.DECIMALS, *data.DOUBLES,
            *(f"'{text}'" for text in data.WORDS + data.NON_LATIN_WORDS)]


@pytest.mark.parametrize("column_type", COLUMN_TYPES)
def test_assignment(oracle: Endpoint, subject: Endpoint, column_type: str) -> None:
    statements = [f"CREATE TABLE t (id INT PRIMARY KEY, c {column_type})", "BEGIN"]
    for mode in ("'STRICT_ALL_TABLES'", "''"):
        statements.append(f"SET sql_mode = {mode}")
        for literal in list_literals(COLUMN_TYPES[column_type]):
            statements += [f"REPLACE INTO t VALUES (1, {literal})",
                           f"SELECT c /* {literal} */ FROM t", "DELETE FROM t"]
    with open_databases(oracle, subject, "assignments") as connections:
        differences = [
            (sql, difference) for sql in statements
            if (difference := find_difference(
                Statement(sql, "assignment"),
                *(run_statement(connection, sql) for connection in connections)))]
    assert differences == []
