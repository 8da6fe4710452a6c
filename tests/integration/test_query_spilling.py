"""Operators that exceed the account's query memory continue on disk with the same results."""

from harness import Account, MariaDb
from harness.sql import query_rows
from harness.tenant import Tenant

QUERIES = [
    "SELECT COUNT(DISTINCT word), COUNT(DISTINCT word, id % 3), SUM(DISTINCT id % 30000) FROM t",
    "SELECT id % 3 AS g, COUNT(DISTINCT word), AVG(DISTINCT id DIV 9) FROM t GROUP BY g ORDER BY g",
    "SELECT COUNT(*), SUM(CRC32(word)) FROM (SELECT word FROM t UNION SELECT word FROM t"
    " UNION SELECT CONCAT(word, 'y') FROM t) u",
    "SELECT SUM(CRC32(CONCAT(id, word, a, b, c))) FROM (SELECT id, word,"
    " ROW_NUMBER() OVER (ORDER BY word, id) AS a, DENSE_RANK() OVER (ORDER BY word) AS b,"
    " SUM(id) OVER (PARTITION BY id % 100 ORDER BY id DESC) AS c FROM t) w",
]


def test_results_beyond_the_memory_limit(account: Account, mariadb: MariaDb) -> None:
    tenants = [Tenant.create_in_account(account), Tenant.create_in_mariadb(mariadb)]
    for tenant in tenants:
        tenant.execute(
            "CREATE TABLE t (id INT PRIMARY KEY, word VARCHAR(200))",
            "INSERT INTO t WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s"
            " WHERE n < 199) SELECT a.n * 200 + b.n, REPEAT(MD5((a.n * 200 + b.n) % 35000), 6)"
            " FROM s a, s b",
        )
    account.cluster.run("account", "limits", account.name, "--query-memory", "4MiB")
    with tenants[0].connect() as actual, tenants[1].connect() as expected:
        for query in QUERIES:
            assert query_rows(actual, query) == query_rows(expected, query), query


def test_indexed_subquery_beyond_the_memory_limit(account: Account) -> None:
    tenant = Tenant.create_in_account(account)
    tenant.execute(
        "CREATE TABLE parent (kind INT, word VARCHAR(200), PRIMARY KEY (kind, word), KEY (word))",
        "INSERT INTO parent WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s"
        " WHERE n < 199) SELECT a.n, REPEAT(MD5(a.n * 200 + b.n), 6) FROM s a, s b",
        "CREATE TABLE child SELECT * FROM parent",
        "INSERT INTO child VALUES (0, 'orphan')",
    )
    account.cluster.run("account", "limits", account.name, "--query-memory", "4MiB")
    for condition in [
        "NOT EXISTS (SELECT 1 FROM parent p WHERE p.kind = c.kind AND p.word = c.word)",
        "NOT EXISTS (SELECT 1 FROM parent p WHERE p.word = c.word)",
        "(kind, word) NOT IN (SELECT kind, word FROM parent)",
    ]:
        assert tenant.execute(f"SELECT word FROM child c WHERE {condition}") == [("orphan",)]
