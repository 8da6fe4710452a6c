"""MySQL's indexes on expressions. The expected results and error numbers are those of MySQL."""

import pymysql
import pytest

from harness import Account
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
    tenant.execute("DROP INDEX u ON t")
    assert [row[0] for row in tenant.execute("DESCRIBE t")] == ["id", "b", "s", "body", "z"]
    account.verify()
