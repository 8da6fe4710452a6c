"""Large inputs and expensive statements block no event loop, and their memory is charged."""

import pytest

from harness import query_rows
from harness.isolation import IsolationChecker

SETUP = [
    "CREATE DATABASE d", "USE d",
    "CREATE TABLE files (id INT PRIMARY KEY, n INT, body LONGTEXT) COLLATE utf8mb4_unicode_520_ci",
    "INSERT INTO files VALUES (1, 1, REPEAT('Größe text ', 1200000))",
    "CREATE TABLE numbers (id INT PRIMARY KEY, n INT, KEY (n))",
    "INSERT INTO numbers VALUES " + ",".join(f"({n}, {n * 7919 % 1000})" for n in range(200_000)),
    "SELECT body INTO @body FROM files",
]
STATEMENTS = [
    "SELECT MD5(UPPER(body)), body = LOWER(body), body LIKE '%z%', body REGEXP 'z' FROM files",
    "SELECT CHAR_LENGTH(REVERSE(@body)), CRC32(CONVERT(@body USING latin1))",
    "SELECT LENGTH(REPEAT('a', 30000000)), LENGTH(LPAD('', 30000000, 'ab'))",
    "SELECT LENGTH(REPLACE(REPEAT('a', 6000), 'a', REPEAT('b', 6000)))",
    "SELECT JSON_LENGTH(CONCAT('[', REPEAT('[1],', 1000000), '1]'))",
    "SELECT body FROM files WHERE id = 1",
    "SELECT COUNT(*) FROM (SELECT DISTINCT body FROM files) AS q",
    "UPDATE files SET n = 2 WHERE id = 1",
    "SELECT " + "+".join(["LENGTH(SHA2(REPEAT(RAND(), 5000), 512))"] * 200),
    "SELECT SUM(r) FROM (SELECT RANK() OVER (ORDER BY n, -id) AS r FROM numbers) AS q",
    "SELECT LENGTH(GROUP_CONCAT(id ORDER BY MD5(id))), COUNT(DISTINCT MD5(id)) FROM numbers",
    "SELECT COUNT(*) FROM numbers WHERE id IN (" + ",".join(map(str, range(300_000))) + ")",
    "SELECT 1 /* " + "x" * 40_000_000 + " */",
    "UPDATE numbers SET n = n + 1",
    "BEGIN", "DELETE FROM numbers", "ROLLBACK",
    "BEGIN", "UPDATE numbers SET n = n + 1", "COMMIT",
    "ALTER TABLE files ADD FULLTEXT (body)",
    "CHECKSUM TABLE files, numbers", "CHECK TABLE files, numbers",
    "ALTER TABLE numbers MODIFY n BIGINT",
    "DELETE FROM files WHERE id = 1",
]


@pytest.mark.parametrize("member", ["s0", "g0"])
def test_large_statements(make_cluster, member):
    cluster = make_cluster(server_count=1, gateway_count=1)
    with cluster.create_account().connect(server=member) as connection:
        for statement in SETUP + STATEMENTS:
            checkers = [IsolationChecker(cluster.get_member(name)) for name in {"s0", member}]
            query_rows(connection, statement)
            for checker in checkers:
                assert checker.list_violations() == [], statement[:100]


def test_checker_reports_violations(make_cluster):
    cluster = make_cluster(server_count=1)
    server = cluster.servers[0]
    checker = IsolationChecker(server, max_uncharged_bytes=20_000_000)
    metrics_before = server.read_metrics()
    cluster.create_account().execute("DO REPEAT('x', 60000000)")
    assert checker.list_violations() == []

    log = server.read_log() + "long event loop iteration: duration_ms=600 cpu_ms=500 account=shop\n"
    server.read_log, server.read_metrics = lambda: log, lambda: metrics_before
    iteration, memory = checker.list_violations()
    assert "account=shop" in iteration and "uncharged_bytes" in memory
