"""MySQL's indexes on expressions. The expected results and error numbers are those of MySQL."""

import pymysql
import pytest

from harness import Account, query_rows
from harness.tenant import Tenant


def test_index_follows_schema_changes(account: Account) -> None:
    tenant = Tenant.create_in_account(account)
    tenant.execute(
        "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a TINYINT, s VARCHAR(2), body TEXT)",
        "INSERT INTO t (a, s) VALUES (1, 'x'), (-1, 'y')",
    )
    for statement, expected_error in [
        ("CREATE UNIQUE INDEX u ON t ((ABS(a)))", 1062),
        ("CREATE INDEX i ON t ((a))", 3762),
        ("CREATE INDEX i ON t ((id + 1))", 3754),
        ("CREATE INDEX i ON t ((LOWER(body)))", 3757),
        ("CREATE INDEX i ON t ((missing + 1))", 1054),
        ("CREATE FULLTEXT INDEX i ON t ((LOWER(s)))", 3759),
        ("CREATE TABLE other (a INT, PRIMARY KEY ((a + 1)))", 3756),
        ("CREATE INDEX i ON t ((CAST(body AS UNSIGNED ARRAY)))", 1235),
    ]:
        with pytest.raises(pymysql.Error, match=str(expected_error)):
            tenant.execute(statement)
    tenant.execute(
        "ALTER TABLE t ADD KEY ((a * 1000)), ADD UNIQUE KEY u ((CONCAT(s, a)))",
        "ALTER TABLE t ADD z INT, ADD KEY z (z), MODIFY s VARCHAR(30), RENAME COLUMN a TO b",
        "INSERT INTO t VALUES (3, 127, 'a much longer string', '', 5)",
        "ALTER TABLE t DROP KEY functional_index",
    )
    with pytest.raises(pymysql.IntegrityError):
        tenant.execute("UPDATE t SET s = 'X', b = 1 WHERE id = 3")
    assert tenant.execute("SELECT id FROM t FORCE INDEX (z) WHERE z = 5") == [(3,)]
    assert [row[0] for row in tenant.execute("DESCRIBE t")] == ["id", "b", "s", "body", "z"]
    assert "!hidden!" in tenant.execute("SHOW CREATE TABLE t")[0][1]
    assert "!hidden!" not in tenant.execute("DROP INDEX u ON t", "SHOW CREATE TABLE t")[0][1]
    account.verify()


def test_conditions_use_the_index(account: Account) -> None:
    tenant = Tenant.create_in_account(account)
    tenant.execute(
        "CREATE TABLE t (id INT PRIMARY KEY, email VARCHAR(20), n INT, KEY folded ((LOWER(email))),"
        " KEY suffix ((CONCAT(email, _utf8mb4'x'))), KEY filled ((IFNULL(n, 5))))",
        "INSERT INTO t WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s"
        " WHERE n < 500) SELECT n, CONCAT('U', n), NULLIF(n, 9) FROM s",
    )
    with tenant.connect() as connection:
        for clauses, expected_index, expected_ids in [
            ("WHERE lower(t.Email) = 'u7'", "folded", [7]),
            ("WHERE CONCAT(email, 'x') IN ('U7x', 'U8y')", "suffix", [7]),
            ("WHERE CONCAT(email, 'y') IN ('U7x', 'U8y')", None, [8]),
            ("WHERE IFNULL(n, 5) = 5", "filled", [5, 9]),
            ("WHERE IFNULL(n, 6) = 5", None, [5]),
            ("LEFT JOIN t u ON 0 WHERE IFNULL(u.n, 5) = 5 AND t.id = 1", "PRIMARY", [1]),
        ]:
            query = f"SELECT t.id, t.email FROM t {clauses}"
            assert query_rows(connection, "EXPLAIN " + query)[0][5] == expected_index, query
            assert sorted(row[0] for row in query_rows(connection, query)) == expected_ids, query


def test_conditions_follow_the_sessions_settings(account: Account) -> None:
    tenant = Tenant.create_in_account(account)
    tenant.execute(
        "CREATE TABLE t (ts TIMESTAMP NULL, KEY ((DATE(ts))), KEY ((LEFT(ts, 10))))",
        "INSERT INTO t VALUES ('2024-01-03 23:00:00')",
    )
    for expression in ["DATE(ts)", "LEFT(ts, 10)"]:
        for day, expected_count in [("2024-01-04", 1), ("2024-01-03", 0)]:
            assert tenant.execute(
                "SET time_zone = '+05:00'", f"SELECT COUNT(*) FROM t WHERE {expression} = '{day}'",
            ) == [(expected_count,)]
    for clause in ["KEY ((MONTHNAME(ts)))", "c CHAR(9) AS (DATE_FORMAT(ts, '%W')) STORED"]:
        with pytest.raises(pymysql.Error, match="1901"):
            tenant.execute(f"ALTER TABLE t ADD {clause}")


def test_json_casts_compare_by_value(account: Account) -> None:
    ascending = ["null", "-1.5", "9", "1e1", "9007199254740992", "9007199254740993", '"1"', '"B"',
                 '"a"', '{"a": 1}', "[]", "[1]", "[1, 2]", "[2]", "false", "true"]
    conditions = [f"CAST('{left}' AS JSON) < CAST('{right}' AS JSON)"
                  for left, right in zip(ascending, ascending[1:])] + [
        """CAST('{"b":1,"a":2.0}' AS JSON) = JSON_OBJECT('b', 1, 'a', 2)""",
        "CAST('5' AS JSON) = 5", "CAST('5' AS JSON) <> '5'", """CAST('"a"' AS JSON) = 'a'""",
        "JSON_EXTRACT('[true]', '$[0]') = CAST(TRUE AS JSON)",
    ]
    assert account.execute(f"SELECT {', '.join(conditions)}") == [(1,) * len(conditions)]
