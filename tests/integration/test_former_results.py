"""Rows that f901cce stored under expressions whose results have since been corrected."""

import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Account, Cluster
from harness.sql import Connection, get_error_number, query_rows

# `documents` has the body '{}' under `CHECK (JSON_CONTAINS(body, '1', '$.a'))`, which it passed.
# `masks` has the BIT(8) mask 200 under `code BINARY(1) AS (mask) STORED`, which was a byte.
# `flags`, a utf8mb4_bin table, has the id 1 under `matches AS (CONCAT(id, 'a') = '1A') STORED`.
# `labels` has the name 'ẞ' under `folded AS (LOWER(name)) VIRTUAL`, which kept it.
# `profiles` has the latin1 body '{"a":"\u65e5","b":"é"}' under `name AS (JSON_VALUE(body, '$.a'))
# STORED` and an index on `LENGTH(JSON_VALUE(body, '$.b'))`.
SNAPSHOT = Path(__file__).parent / "dumps" / "former_results.snapshot"


@pytest.fixture
def connection(cluster: Cluster) -> Iterator[Connection]:
    account = Account(cluster, f"former_{uuid.uuid4().hex[:8]}", "pw")
    cluster.run("restore", account.name, "--snapshot", SNAPSHOT)
    with account.connect("shop") as connection:
        yield connection
    account.verify()


def get_check_status(connection: Connection, table: str) -> str:
    return query_rows(connection, f"CHECK TABLE {table}")[-1][-1]


@pytest.mark.parametrize("table, assignment, error_number, values", [
    ("documents", "body = '[]'", 4025, ("{}",)),
    ("masks", "mask = 201", 1406, (b"\xc8", b"\xc8")),
], ids=["check", "generated column"])
def test_row_is_updatable_unless_the_input_changes(
        connection: Connection, table: str, assignment: str, error_number: int,
        values: tuple) -> None:
    query_rows(connection, f"UPDATE {table} SET revision = 1")
    assert get_error_number(connection, f"UPDATE {table} SET {assignment}") == error_number
    assert query_rows(connection, f"SELECT * FROM {table}") == [(1, 1, *values)]


@pytest.mark.parametrize("alteration, expected", [
    ("MODIFY id SMALLINT", 1),
    ("ADD CHECK (id > 0)", 1),
    ("ADD created DATE DEFAULT (CURDATE())", 1),
    ("COLLATE utf8mb4_bin", 0),
])
def test_literals_keep_their_collation_until_the_table_gets_one(
        connection: Connection, alteration: str, expected: int) -> None:
    assert get_check_status(connection, "flags") == "OK"
    query_rows(connection, f"ALTER TABLE flags {alteration}")
    assert query_rows(connection, "SELECT matches FROM flags") == [(expected,)]
    assert get_check_status(connection, "flags") == "OK"
    query_rows(connection, "ALTER TABLE flags COLLATE utf8mb4_unicode_ci")
    assert query_rows(connection, "SELECT matches FROM flags") == [(1,)]


def test_repair_keeps_only_a_value_that_does_not_fit(connection: Connection) -> None:
    query_rows(connection, "REPAIR TABLE masks, labels")
    assert query_rows(connection, "SELECT code FROM masks") == [(b"\xc8",)]
    assert query_rows(connection, "SELECT folded FROM labels") == [("ß",)]
    assert [get_check_status(connection, table) for table in ("masks", "labels")] == ["OK", "OK"]


def test_update_reads_the_old_value_of_a_virtual_column(connection: Connection) -> None:
    [(folded,)] = query_rows(connection, "SELECT folded FROM labels")
    query_rows(connection, "UPDATE labels SET name = 'A', name = folded")
    assert query_rows(connection, "SELECT name FROM labels") == [(folded,)]


@pytest.mark.parametrize("constraint", [
    "linked ADD FOREIGN KEY (matches) REFERENCES flags (matches)",
    "flags ADD FOREIGN KEY (matches) REFERENCES linked (matches)",
], ids=["parent", "child"])
def test_recomputed_column_keeps_foreign_keys(connection: Connection, constraint: str) -> None:
    query_rows(connection, "ALTER TABLE flags ADD KEY (matches)")
    query_rows(connection, "CREATE TABLE linked (matches INT PRIMARY KEY) SELECT 1 AS matches")
    query_rows(connection, f"ALTER TABLE {constraint}")
    assert get_error_number(connection, "ALTER TABLE flags COLLATE utf8mb4_bin") == 1452
    query_rows(connection, "ALTER TABLE flags COLLATE utf8mb4_unicode_ci")
    assert query_rows(connection, "SELECT matches FROM flags NATURAL JOIN linked") == [(1,)]


def test_stored_json_results_stay_valid(connection: Connection) -> None:
    assert get_check_status(connection, "profiles") == "OK"
    query = "SELECT name FROM profiles WHERE LENGTH(JSON_VALUE(body, '$.b')) = 1"
    assert query_rows(connection, query) == [("日",)]
