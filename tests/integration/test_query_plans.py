"""The optimizer's choices, the plan cache, and the limits of one query."""

from typing import Any, Iterator

import pymysql
import pytest

from harness import Account, Cluster
from harness.sql import Connection, query_rows, query_value
from harness.tenant import Tenant

SHOP_STATEMENTS = [
    "CREATE TABLE digit (d INT)",
    "INSERT INTO digit VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)",
    "CREATE VIEW number AS SELECT a.d * 1000 + b.d * 100 + c.d * 10 + e.d AS n"
    " FROM digit a, digit b, digit c, digit e",
    "CREATE TABLE customer (id INT PRIMARY KEY, email VARCHAR(40) UNIQUE, region INT)",
    "INSERT INTO customer SELECT n, CONCAT('c', n), n % 7 FROM number WHERE n < 1000",
    "CREATE TABLE sale (id INT PRIMARY KEY, customer_id INT, state INT, day INT, note TEXT,"
    " KEY (customer_id), KEY state_day (state, day))",
    "INSERT INTO sale SELECT n, n % 1000, n > 9990, n DIV 10, REPEAT('x', 4000) FROM number",
]
WIDE_ROWS = "(SELECT n, REPEAT('x', 30000) AS text FROM number LIMIT 10000) wide"


@pytest.fixture(scope="module")
def shop(cluster: Cluster) -> Iterator[Connection]:
    tenant = Tenant.create_in_account(cluster.create_account(server="s0"))
    tenant.execute(*SHOP_STATEMENTS)
    with tenant.connect() as connection:
        yield connection


def explain(connection: Connection, query: str) -> list[tuple[Any, ...]]:
    """Returns each step's table, access type and index."""
    return [(row[2], row[3], row[5]) for row in query_rows(connection, f"EXPLAIN {query}")]


@pytest.mark.parametrize("query, expected", [
    ("SELECT * FROM sale WHERE id = 5 AND state = 0", [("sale", "const", "PRIMARY")]),
    ("SELECT note FROM sale WHERE state = 1", [("sale", "ref", "state_day")]),
    ("SELECT region FROM customer WHERE email > 'a'", [("customer", "ALL", None)]),
    ("SELECT note FROM sale WHERE state = 0 ORDER BY day DESC LIMIT 5",
     [("sale", "ref", "state_day")]),
    ("SELECT note FROM sale WHERE state = 1 OR customer_id = 3",
     [("sale", "index_merge", "state_day,customer_id")]),
    ("SELECT note FROM sale LEFT JOIN customer c ON c.id = customer_id WHERE email = 'c1'",
     [("c", "const", "email"), ("sale", "ref", "customer_id")]),
    ("SELECT 1 FROM customer a JOIN customer b ON a.region = b.region + 1",
     [("a", "ALL", None), ("b", "hash_ALL", None)]),
    ("SELECT note FROM sale WHERE customer_id IN (SELECT id FROM customer WHERE email = 'c1')",
     [("sale", "range", "customer_id"), ("customer", "const", "email")]),
    ("SELECT * FROM (SELECT customer_id, COUNT(*) FROM sale GROUP BY 1) d WHERE customer_id = 5",
     [("<derived>d", "ALL", None), ("sale", "ref", "customer_id")]),
    ("SELECT note FROM sale LEFT JOIN customer c ON c.id = customer_id", [("sale", "ALL", None)]),
    ("SELECT c.id, SUM(day) FROM customer c LEFT JOIN sale ON c.id = customer_id GROUP BY c.id"
     " ORDER BY c.id DESC LIMIT 2", [("c", "index", "PRIMARY"), ("sale", "ref", "customer_id")]),
    ("SELECT (SELECT id FROM sale WHERE customer_id = c.id ORDER BY state, day LIMIT 1)"
     " FROM customer c WHERE id = 1", [("c", "const", "PRIMARY"), ("sale", "ref", "customer_id")]),
    ("SELECT * FROM (SELECT id, note FROM sale) d WHERE id = 5", [("sale", "const", "PRIMARY")]),
])
def test_access_paths(shop: Connection, query: str, expected: list[tuple[Any, ...]]) -> None:
    assert explain(shop, query) == expected


@pytest.mark.parametrize("condition, expected", [
    ("id = 5", "4"), ("state = 1", "5"), ("state = 1 AND day > 998", "10"),
    ("state > 0 AND day = 999", "5"), ("state = 1 OR customer_id = 3", "5,5"), ("note = ''", None),
])
def test_key_length_counts_used_parts(shop: Connection, condition: str, expected: Any) -> None:
    assert query_rows(shop, f"EXPLAIN SELECT note FROM sale WHERE {condition}")[0][6] == expected


@pytest.mark.parametrize("column_type, expected", [
    ("VARCHAR(10) CHARSET utf8mb4", "43"), ("CHAR(3) CHARSET latin1 NOT NULL", "3"),
    ("DECIMAL(12,2)", "7"), ("DATETIME(3)", "8"), ("DATE", "4"), ("ENUM('a')", "2"), ("UUID", "17"),
])
def test_key_length_of_types(shop: Connection, column_type: str, expected: str) -> None:
    query_rows(shop, f"CREATE OR REPLACE TABLE typed (c {column_type}, KEY (c))")
    assert query_rows(shop, "EXPLAIN SELECT c FROM typed ORDER BY c")[0][6] == expected


def test_grouped_derived_table_reads_only_the_joined_groups(shop: Connection) -> None:
    """Any other group would overflow."""
    assert query_rows(
        shop, "SELECT n FROM customer c LEFT JOIN (SELECT customer_id, SUM(EXP(customer_id)) > 0 n"
        " FROM sale GROUP BY customer_id) d ON d.customer_id = c.id WHERE c.id IN (5, 6)"
    ) == [(1,), (1,)]


def test_intersection_of_indexes(shop: Connection) -> None:
    query = "SELECT COUNT(*) FROM sale WHERE customer_id < 200 AND state = 0 AND day < 200"
    assert explain(shop, query)[0][1] == "index_merge"
    assert query_value(shop, query) == 400


def test_cached_plan_follows_database_definition_and_literals(account: Account) -> None:
    connection = Tenant.create_in_account(account).connect()
    for database, columns, row in [
        ("one", "id INT PRIMARY KEY, v INT", "1, 10"),
        ("two", "id INT PRIMARY KEY, v INT", "1, 20"),
        ("three", "v CHAR(2), id INT", "'30', 1"),
    ]:
        query_rows(connection, f"CREATE DATABASE {database}")
        query_rows(connection, f"CREATE TABLE {database}.t ({columns})")
        query_rows(connection, f"INSERT INTO {database}.t VALUES ({row})")
    for database, expected in [("one", 10), ("two", 20), ("three", "30"), ("one", 10)]:
        connection.select_db(database)
        assert query_value(connection, "SELECT v FROM t WHERE id = 1") == expected
    for database, expected in [("one", 10), ("two", 20), ("three", "30"), ("`two`", 20)]:
        assert query_value(connection, f"SELECT v FROM {database}.t WHERE id = 1") == expected
    for database, other, total in [("two", "two", 40), ("two", "one", 30), ("one", "one", 20)]:
        connection.select_db(database)
        assert query_value(connection, f"SELECT a.v + b.v FROM {other}.t a, t b") == total
    assert query_rows(connection, "SELECT v FROM t WHERE id = 2") == []
    for scale, text in [(1, "3.3"), (2, "3.33"), (1, "3.3")]:
        assert str(query_value(connection, f"SELECT ROUND(v / 3, {scale}) FROM t")) == text
    query_rows(connection, "ALTER TABLE t MODIFY v CHAR(2)")
    assert query_value(connection, "SELECT v FROM t WHERE id = 1") == "10"


def test_sort_exceeds_memory(shop: Connection) -> None:
    query = f"SELECT n, LENGTH(text) FROM {WIDE_ROWS} ORDER BY n % 100 DESC, n"
    expected = sorted(((n, 30000) for n in range(10000)), key=lambda row: -(row[0] % 100))
    assert query_rows(shop, query + " LIMIT 2") == expected[:2]
    assert query_rows(shop, query) == expected


def test_grouping_exceeds_memory(shop: Connection) -> None:
    """The first rows of the 9,000 groups have 270 MB. Spilled and resident keys interleave."""
    groups: dict[int, list[int]] = {}
    for n in range(10000):
        groups.setdefault(n * 7 % 9000, []).append(n)
    expected = [(key, 30000, len(rows), sum(rows)) for key, rows in sorted(groups.items())]
    query = f"SELECT n * 7 % 9000 AS k, LENGTH(text), COUNT(*), SUM(n) FROM {WIDE_ROWS} GROUP BY k"
    assert query_rows(shop, query + " WITH ROLLUP") == [*expected, (None, 30000, 10000, 49995000)]
    assert query_rows(shop, query + " HAVING COUNT(*) > 1 LIMIT 900") == [
        row for row in expected if row[2] > 1][:900]
    assert query_rows(shop, query + " ORDER BY SUM(n) DESC, k") == sorted(
        expected, key=lambda row: -row[3])


def test_distinct_exceeds_memory(shop: Connection) -> None:
    query = f"SELECT DISTINCT n * 7 % 9000 AS k, text FROM {WIDE_ROWS}"
    keys = [key for (key,) in query_rows(shop, "SELECT n * 7 % 9000 FROM number LIMIT 10000")]
    expected = [(key, 30000) for key in dict.fromkeys(keys)]
    assert query_rows(shop, f"SELECT k, LENGTH(text) FROM ({query}) d") == expected
    assert query_rows(shop, f"SELECT k FROM ({query} ORDER BY k LIMIT 8998, 5) d") == [
        (8998,), (8999,)]


def test_exponential_expansion_is_refused(shop: Connection) -> None:
    query = "SELECT d FROM digit"
    for _ in range(40):
        query = f"SELECT d + d AS d FROM ({query}) t"
    with pytest.raises(pymysql.Error, match="1037"):
        query_rows(shop, query)


def test_long_join_notices_its_timeout(shop: Connection) -> None:
    with pytest.raises(pymysql.Error, match="1969"):
        query_rows(shop, "SET STATEMENT max_statement_time = 0.05 FOR"
                   " SELECT COUNT(*) FROM number a, number b, number c")
