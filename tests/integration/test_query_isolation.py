"""What queries see beside other sessions. Each test also runs on MariaDB."""

import pymysql
import pytest

from harness.sql import query_rows
from harness.tenant import Tenant


@pytest.mark.parametrize("moves", [False, True])
def test_index_reads_follow_own_writes_to_rows_changed_after_the_snapshot(
    tenant: Tenant, moves: bool
) -> None:
    tenant.execute(
        "CREATE TABLE t (id INT PRIMARY KEY, k INT, v INT, KEY (k))",
        "INSERT INTO t VALUES (1, 10, 0), (2, 20, 0), (3, 30, 0), (4, 40, 0), (6, 60, 0)",
    )
    with tenant.connect() as connection:
        query_rows(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
        tenant.execute(
            "UPDATE t SET k = k + 1", "INSERT INTO t VALUES (5, 50, 0)",
            "DELETE FROM t WHERE id = 6",
        )
        query_rows(connection, "UPDATE t SET k = 45 WHERE id = 1")
        query_rows(connection, "UPDATE t SET v = 1 WHERE id IN (2, 5)")
        query_rows(connection, "DELETE FROM t WHERE id = 3")
        query_rows(connection, "INSERT INTO t VALUES (6, 5, 0)")
        if moves:
            tenant.move()
        expected = [(5, 6), (21, 2), (40, 4), (45, 1), (50, 5)]
        scan = "SELECT k, id FROM t FORCE INDEX (k) WHERE k > 0 ORDER BY k"
        assert query_rows(connection, scan) == expected
        assert query_rows(connection, scan + " DESC") == expected[::-1]
        assert query_rows(connection, "SELECT * FROM t WHERE k IN (20, 21, 30)") == [(2, 21, 1)]


def test_locking_reads_skip_or_refuse_locked_rows(tenant: Tenant) -> None:
    tenant.execute(
        "CREATE TABLE job (id INT PRIMARY KEY, state INT, KEY (state))",
        "INSERT INTO job VALUES (1, 0), (2, 0), (3, 0)",
    )
    claim = "SELECT id FROM job WHERE state = 0 ORDER BY id LIMIT 1 FOR UPDATE"
    with tenant.connect(autocommit=False) as first, tenant.connect(autocommit=False) as second:
        assert query_rows(first, claim) == [(1,)]
        assert query_rows(second, claim + " SKIP LOCKED") == [(2,)]
        for option in ["NOWAIT", "WAIT 1"]:
            with pytest.raises(pymysql.OperationalError, match="1205"):
                query_rows(second, f"SELECT * FROM job WHERE id = 1 FOR UPDATE {option}")


def test_child_row_locks_its_parent(tenant: Tenant) -> None:
    tenant.execute(
        "CREATE TABLE parent (id INT PRIMARY KEY)",
        "CREATE TABLE child (id INT, FOREIGN KEY (id) REFERENCES parent (id))",
        "INSERT INTO parent VALUES (1)",
    )
    with tenant.connect(autocommit=False) as writer:
        query_rows(writer, "INSERT INTO child VALUES (1)")
        with pytest.raises(pymysql.OperationalError, match="1205"):
            tenant.execute("SET innodb_lock_wait_timeout = 1", "DELETE FROM parent")


def test_table_rebuilt_after_the_snapshot_is_an_error(tenant: Tenant) -> None:
    tenant.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 1)")
    with tenant.connect() as connection:
        query_rows(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
        tenant.execute("ALTER TABLE t MODIFY v VARCHAR(9)")
        with pytest.raises(pymysql.Error, match="1412"):
            query_rows(connection, "SELECT * FROM t")


def test_read_committed_scan_locks_only_matching_rows(tenant: Tenant) -> None:
    tenant.execute(
        "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 1), (2, 2)"
    )
    with tenant.connect(autocommit=False) as first, tenant.connect(autocommit=False) as second:
        for connection, value in [(first, 1), (second, 2)]:
            query_rows(connection, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED")
            query_rows(connection, f"UPDATE t SET v = v + 10 WHERE v = {value}")
        first.commit()
        second.commit()
    assert tenant.execute("SELECT v FROM t ORDER BY id") == [(11,), (12,)]


def test_ignored_duplicates_do_not_block_each_other(tenant: Tenant) -> None:
    tenant.execute("CREATE TABLE tag (id INT PRIMARY KEY)", "INSERT INTO tag VALUES (1), (2)")
    with tenant.connect(autocommit=False) as first, tenant.connect(autocommit=False) as second:
        query_rows(first, "INSERT IGNORE INTO tag VALUES (1), (2), (3)")
        query_rows(second, "INSERT IGNORE INTO tag VALUES (2), (1), (4)")
        first.commit()
        second.commit()
    assert tenant.execute("SELECT COUNT(*) FROM tag") == [(4,)]
