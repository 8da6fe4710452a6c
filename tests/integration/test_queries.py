"""Runs the scripts in queries/ on tenantdb and on MariaDB, and compares every statement's outcome.

A script has one statement per line. Rows must come in the same order only if the outermost query
has ORDER BY. $DATABASE stands for the default database, and $OTHER for a second one.
"""

import re
from pathlib import Path
from typing import Any

import pymysql
import pytest

from harness import Account, MariaDb
from harness.sql import Connection
from harness.tenant import Tenant

SCRIPTS = sorted((Path(__file__).parent / "queries").glob("*.sql"))
OPEN_BUG_SCRIPTS = [
    pytest.param(script, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason=f"journal/bugs/{script.stem}.md"))
    for script in sorted((Path(__file__).parents[1] / "known_bugs").glob("*.sql"))
]


def has_outer_order(statement: str) -> bool:
    replacement_count = 1
    while replacement_count:
        statement, replacement_count = re.subn(r"\([^()]*\)", "", statement)
    return "ORDER BY" in statement


def get_outcome(connection: Connection, statement: str) -> dict[str, Any]:
    with connection.cursor() as cursor:
        try:
            affected_rows = cursor.execute(statement)
        except pymysql.Error as error:
            return {"error": error.args[0]}
        # Whether rows are counted depends on the algorithm that the server chooses.
        if re.match("ALTER|CREATE (UNIQUE )?INDEX", statement):
            return {}
        if cursor.description is None:
            return {"affected_rows": affected_rows, "insert_id": cursor.lastrowid}
        rows = [repr(row) for row in cursor.fetchall()]
        return {
            "columns": [column[0] for column in cursor.description],
            "rows": rows if has_outer_order(statement) else sorted(rows),
        }


def find_differences(actual: Connection, expected: Connection, statements: list[str]) -> list[str]:
    differences = []
    for statement in statements:
        actual_outcome = get_outcome(actual, statement)
        expected_outcome = get_outcome(expected, statement)
        if actual_outcome != expected_outcome:
            differences.append(f"{statement}\n  got {actual_outcome}\n  not {expected_outcome}")
    return differences


def read_statements(script: Path) -> list[str]:
    lines = script.read_text().splitlines()
    return [line.removesuffix(";") for line in lines if line and not line.startswith("--")]


@pytest.mark.parametrize("script", SCRIPTS + OPEN_BUG_SCRIPTS, ids=lambda script: script.stem)
def test_script_matches_mariadb(script: Path, account: Account, mariadb: MariaDb) -> None:
    reference = Tenant.create_in_mariadb(mariadb)
    database, other = reference.database, f"{reference.database}_other"
    statements = [
        statement.replace("$DATABASE", database).replace("$OTHER", other)
        for statement in ["CREATE DATABASE $OTHER", *read_statements(script)]
    ]
    account.execute(f"CREATE DATABASE {database}")
    with Tenant.create_in_account(account).connect() as actual, reference.connect() as expected:
        actual.select_db(database)
        differences = find_differences(actual, expected, statements)
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("result_charset", ["NULL", "latin1", "utf8mb4"])
def test_column_metadata_matches_mariadb(
    result_charset: str, account: Account, mariadb: MariaDb
) -> None:
    def describe_columns(tenant: Tenant) -> Any:
        with tenant.connect() as connection, connection.cursor() as cursor:
            cursor.execute(
                "CREATE TABLE notes (a FLOAT, b DOUBLE, c FLOAT(6,1), d TEXT, e VARCHAR(5))")
            cursor.execute(f"SET character_set_results = {result_charset}")
            cursor.execute("SELECT * FROM notes")
            return cursor.description

    expected = describe_columns(Tenant.create_in_mariadb(mariadb))
    assert describe_columns(Tenant.create_in_account(account)) == expected


def test_comparison_detects_differences(mariadb: MariaDb) -> None:
    with Tenant.create_in_mariadb(mariadb).connect() as first:
        with Tenant.create_in_mariadb(mariadb).connect() as second:
            assert len(find_differences(first, second, ["SELECT 1", "SELECT DATABASE()"])) == 1
