"""Definitions and buffered assignments keep their meaning where MariaDB is no reference."""

import pytest

from harness import Account, MariaDb
from harness.tenant import Tenant

TABLE = ("CREATE TABLE t (id INT PRIMARY KEY, a INT)", "INSERT INTO t VALUES (1, 5), (2, 7)")


def test_new_column_does_not_capture_alias_in_expression(account: Account) -> None:
    assert Tenant.create_in_account(account).execute(
        *TABLE, "CREATE VIEW v AS SELECT -a AS x FROM t ORDER BY x + 0 LIMIT 1",
        "ALTER TABLE t ADD x INT AS (a)", "SELECT * FROM v") == [(-7,)]


def test_stored_cast_takes_collation_of_compared_column(account: Account) -> None:
    assert Tenant.create_in_account(account).execute(
        "CREATE TABLE c (n INT, s CHAR(1) COLLATE utf8mb4_unicode_ci,"
        " is_equal INT AS (s = CAST(n AS CHAR)))", "INSERT INTO c (n, s) VALUES (1, '1')",
        "SELECT is_equal FROM c") == [(1,)]


@pytest.mark.parametrize("query", [
    "SELECT a FROM t UNION SELECT id FROM t ORDER BY a LIMIT 1",
    f"SELECT * FROM (SELECT a{' + 1' * 20} FROM t) d",
    "SELECT * FROM (VALUES (1+1), (3)) d",
    "SELECT a FROM t GROUP BY TRUE",
])
def test_view_returns_rows_of_its_query(account: Account, query: str) -> None:
    tenant = Tenant.create_in_account(account)
    rows = tenant.execute(*TABLE, f"CREATE VIEW v (x) AS {query}", "SELECT x FROM v")
    assert rows == tenant.execute(query)


@pytest.mark.parametrize("definition", [
    "v AS SELECT id x, SUM(a) OVER w y FROM t WINDOW w AS (ORDER BY id ROWS 1 PRECEDING)",
    "v (x, y) AS SELECT id, SUM(a) total FROM t GROUP BY id HAVING total > 5",
    "v (x, y) AS SELECT * FROM t WHERE EXISTS (SELECT * FROM (SELECT 5 b) t WHERE b = a)",
    "v (x, y) AS SELECT * FROM (VALUES (1+1, 'b')) d",
])
def test_dumped_view_loads_in_mariadb(account: Account, mariadb: MariaDb, definition: str) -> None:
    source = Tenant.create_in_account(account)
    dumped = source.execute(*TABLE, f"CREATE VIEW {definition}", "SHOW CREATE VIEW v")[0][1]
    query = "SELECT x, y FROM v ORDER BY x"
    assert Tenant.create_in_mariadb(mariadb).execute(
        *TABLE, "CREATE VIEW" + dumped.partition(" VIEW")[2], query) == source.execute(query)


@pytest.mark.parametrize("shift", [100, -1])
def test_assignments_follow_rows_that_a_cascade_moves(account: Account, shift: int) -> None:
    assert Tenant.create_in_account(account).execute(
        *TABLE, "CREATE TABLE c (id INT PRIMARY KEY, b INT,"
        " FOREIGN KEY (id) REFERENCES t (id) ON UPDATE CASCADE)", "INSERT INTO c SELECT * FROM t",
        f"UPDATE t STRAIGHT_JOIN c ON c.id = t.id SET t.id = t.id + {shift}, b = b * 2",
        "SELECT * FROM c ORDER BY id") == [(1 + shift, 10), (2 + shift, 14)]
