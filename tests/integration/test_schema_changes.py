"""DDL beside other sessions, in the change log, and during moves."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Callable, Optional

import pytest

from harness import Account, Cluster
from harness.polling import wait_until
from harness.sql import get_error_number, query_rows, query_value
from harness.tenant import Tenant

WRITER_COUNT = 4
UNSUPPORTED_STATEMENTS = [
    "CREATE TABLE x (a INT) PARTITION BY HASH (a)",
    "CREATE TABLE x (a INT) WITH SYSTEM VERSIONING",
    "CREATE TABLE x (a CHAR(1) CHARSET ujis)",
    "GRANT SELECT ON t TO x",
    "FLUSH TABLES WITH READ LOCK",
    "SET sql_safe_updates = 1",
    "SELECT a FROM t INTO OUTFILE 'x'",
]


def test_unsupported_features_are_refused(account: Account) -> None:
    with Tenant.create_in_account(account).connect() as connection:
        query_rows(connection, "CREATE TABLE t (a INT)")
        for statement in UNSUPPORTED_STATEMENTS:
            assert get_error_number(connection, statement) == 1235, statement
        assert get_error_number(connection, "ALTER TABLE t ADD UNIQUE (a), LOCK=NONE") == 1846


def test_ddl_waits_for_open_transactions(tenant: Tenant) -> None:
    tenant.execute("CREATE TABLE t (a INT)")
    with tenant.connect() as reader, tenant.connect() as connection:
        query_rows(reader, "BEGIN")
        query_rows(reader, "SELECT * FROM t")
        query_rows(connection, "SET lock_wait_timeout = 0")
        for statement in ("ALTER TABLE t ADD b INT", "TRUNCATE t", "DROP TABLE t"):
            assert get_error_number(connection, statement) == 1205
        query_rows(reader, "COMMIT")
        query_rows(connection, "DROP TABLE t")


def test_old_snapshot_does_not_see_a_copied_table_as_empty(tenant: Tenant) -> None:
    tenant.execute("CREATE TABLE t (a INT)", "INSERT INTO t VALUES (1)")
    with tenant.connect() as reader:
        query_rows(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
        tenant.execute("ALTER TABLE t MODIFY a CHAR(1)")
        assert get_error_number(reader, "SELECT * FROM t") == 1412


def test_session_state_survives_a_move(tenant: Tenant) -> None:
    tenant.execute("CREATE TABLE t (a INT)")
    with tenant.connect() as connection, tenant.connect() as other:
        for statement in (
            "SET @a = 1.5, time_zone = '+03:00'", "PREPARE p FROM 'SELECT @a * 2, @@time_zone'",
            "CREATE TEMPORARY TABLE m (id INT AUTO_INCREMENT PRIMARY KEY)",
            "INSERT INTO m VALUES ()", "DO GET_LOCK('name', 0)", "SET autocommit = 0",
            "LOCK TABLES t WRITE", "INSERT INTO t VALUES (1)", "SAVEPOINT s",
            "INSERT INTO t VALUES (2)", "INSERT INTO m VALUES ()", "DO 1 / 0",
        ):
            query_rows(connection, statement)
        tenant.move()
        assert query_rows(connection, "SHOW WARNINGS")[0][1] == 1365
        assert query_rows(connection, "EXECUTE p") == [(3, "+03:00")]
        assert query_value(other, "SELECT GET_LOCK('name', 0)") == 0
        assert get_error_number(
            other, "SET STATEMENT lock_wait_timeout = 0, innodb_lock_wait_timeout = 0 FOR "
            "SELECT * FROM t") == 1205
        query_rows(connection, "ROLLBACK TO s")
        tenant.move()
        query_rows(connection, "INSERT INTO m VALUES ()")
        query_rows(connection, "UNLOCK TABLES")
        assert query_rows(connection, "SELECT * FROM m") == [(1,), (3,)]
        assert query_rows(other, "SELECT * FROM t") == [(1,)]


def test_change_log_shows_the_columns_of_each_commit(account: Account) -> None:
    tenant = Tenant.create_in_account(account)
    tenant.execute(
        "CREATE TABLE t (id INT PRIMARY KEY, old BINARY(1))",
        "INSERT INTO t VALUES (1, 'a'), (2, 'b')",
        "ALTER TABLE t DROP old, ADD new INT DEFAULT 7, RENAME u",
        "DELETE FROM u WHERE id = 1",
        "DROP TABLE u",
    )
    log = account.read_change_log(tenant.database)
    assert [line.get("ddl", "").split(" ")[0] for line in log] == [
        "CREATE", "CREATE", "", "ALTER", "", "DROP"]
    assert log[2]["changes"][0]["after"] == {"id": "1", "old": "0x61"}
    (deletion,) = log[4]["changes"]
    assert (deletion["table"], deletion["before"]) == ("u", {"id": "1", "new": "7"})


def test_table_moves_between_databases_atomically(account: Account) -> None:
    account.execute(
        "CREATE DATABASE a", "CREATE DATABASE b", "CREATE TABLE a.p (id INT PRIMARY KEY)",
        "CREATE TABLE a.c (id INT REFERENCES p (id))", "INSERT INTO a.p VALUES (1)",
        "INSERT INTO a.c VALUES (1)",
    )
    with account.connect() as connection:
        assert get_error_number(connection, "RENAME TABLE a.p TO b.p, a.missing TO b.m") == 1146
        assert query_rows(connection, "SHOW TABLES FROM b") == []
        query_rows(connection, "RENAME TABLE a.p TO b.p")
        assert get_error_number(connection, "DELETE FROM b.p") == 1451
        assert get_error_number(connection, "DROP DATABASE b") == 1451
        query_rows(connection, "DROP DATABASE a")
        query_rows(connection, "DELETE FROM b.p")
    account.verify()


def test_renames_in_opposite_orders_do_not_deadlock(tenant: Tenant) -> None:
    tenant.execute("CREATE TABLE a (n INT)", "CREATE TABLE b (n INT)", "INSERT INTO a VALUES (1)")
    with ThreadPoolExecutor() as pool:
        runs = [pool.submit(tenant.execute, f"SET autocommit = {autocommit}",
                            *[f"RENAME TABLE {x} TO {x}_old, {y} TO {x}, {x}_old TO {y}"] * 100)
                for x, y, autocommit in [("a", "b", 0), ("b", "a", 1)]]
    for run in runs:
        run.result()
    assert tenant.execute("SELECT n FROM a") == [(1,)]


@pytest.mark.parametrize("has_writers", [False, True])
def test_alterations_of_linked_tables_do_not_deadlock(account: Account, has_writers: bool) -> None:
    tenant = Tenant.create_in_account(account)
    tenant.execute(
        "CREATE TABLE m_parent (id INT PRIMARY KEY, n INT)", "INSERT INTO m_parent VALUES (1, 0)",
        *(f"CREATE TABLE {name} (id INT, n INT, FOREIGN KEY (id) REFERENCES m_parent (id))"
          for name in ("a_child", "z_child")),
        "CREATE TABLE b_optional (id INT, n INT)",
    )
    scripts = [
        [f"ALTER TABLE {name} ADD x INT", f"CREATE INDEX i ON {name} (x)",
         f"ALTER TABLE {name} MODIFY x CHAR(1)", f"ALTER TABLE {name} DROP x"]
        for name in ("m_parent", "a_child", "z_child")
    ] + [
        ["ALTER TABLE b_optional ADD CONSTRAINT f FOREIGN KEY (id) REFERENCES m_parent (id)",
         "ALTER TABLE b_optional DROP FOREIGN KEY f"],
        ["CREATE TABLE c_new (id INT REFERENCES m_parent (id))", "TRUNCATE c_new",
         "DROP TABLE c_new"],
    ]
    if has_writers:
        scripts += [["UPDATE m_parent SET n = n + 1"] * 4] + [
            [f"INSERT INTO {name} (id) VALUES (1)", f"DELETE FROM {name}"] * 2
            for name in ("a_child", "z_child", "b_optional")]
    with ThreadPoolExecutor(len(scripts)) as pool:
        list(pool.map(lambda script: tenant.execute(*script * 40), scripts))


def test_alterations_lose_no_write_during_moves(account: Account) -> None:
    tenant = Tenant.create_in_account(account)
    tenant.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a INT)")
    is_done = threading.Event()

    def insert_rows() -> int:
        row_count = 0
        with tenant.connect() as connection:
            while not is_done.is_set():
                query_rows(connection, "INSERT INTO t (a) VALUES (1)")
                row_count += 1
        return row_count

    def alter_table() -> None:
        while not is_done.is_set():
            tenant.execute(
                "ALTER TABLE t ADD b INT DEFAULT 2", "CREATE INDEX i ON t (b, a)",
                "ALTER TABLE t MODIFY a CHAR(3)", "RENAME TABLE t TO u, u TO t",
                "ALTER TABLE t DROP b, DROP INDEX i, MODIFY a INT, ADD KEY k (a)",
            )
            assert tenant.execute("CHECK TABLE t")[0][3] == "OK"
            tenant.execute("DROP INDEX k ON t")

    with ThreadPoolExecutor(WRITER_COUNT + 1) as pool:
        writers = [pool.submit(insert_rows) for _ in range(WRITER_COUNT)]
        alterer = pool.submit(alter_table)
        try:
            for _ in range(6):
                tenant.move()
        finally:
            is_done.set()
    alterer.result()
    assert tenant.execute("SELECT SUM(a) FROM t") == [(sum(task.result() for task in writers),)]
    account.verify()


def create_large_table(tenant: Tenant) -> None:
    """Its 8 MB of rows make ALTER TABLE work in batches. Only the last row repeats a value of k."""
    tenant.execute(
        "CREATE TABLE t (id INT PRIMARY KEY, k INT, padding TEXT)",
        "INSERT INTO t VALUES " + ",".join(
            f"({index}, {index % 1999}, REPEAT('x', 4000))" for index in range(2000)),
    )


def get_data_bytes(account: Account) -> int:
    return int(account.get_status()["databases"][0]["data_bytes"])


def test_large_alteration_is_atomic(account: Account) -> None:
    tenant = Tenant.create_in_account(account)
    create_large_table(tenant)
    checksum = tenant.execute("CHECKSUM TABLE t")
    data_bytes = get_data_bytes(account)
    with tenant.connect() as connection:
        for clauses in ("ADD UNIQUE (k)", "DROP id, ADD PRIMARY KEY (k)"):
            assert get_error_number(connection, f"ALTER TABLE t {clauses}") == 1062
        assert tenant.execute("CHECKSUM TABLE t") == checksum
        assert get_data_bytes(account) == data_bytes
        query_rows(connection, "LOCK TABLES t WRITE")
        query_rows(connection, "ALTER TABLE t DROP PRIMARY KEY, ADD n SERIAL, ADD KEY (k)")
        query_rows(connection, "CREATE UNIQUE INDEX i ON t (id)")
        assert query_rows(connection, "SELECT id, n FROM t WHERE k = 0") == [(0, 1), (1999, 2000)]
    assert sum(len(line["changes"]) for line in account.read_change_log(tenant.database)) == 2000
    account.verify()


def test_move_continues_an_alteration_that_waits_for_a_reader(account: Account) -> None:
    tenant = Tenant.create_in_account(account)
    create_large_table(tenant)
    data_bytes = get_data_bytes(account)
    # The reader keeps the alteration from finishing.
    with tenant.connect() as reader, ThreadPoolExecutor() as pool:
        query_rows(reader, "BEGIN")
        query_rows(reader, "SELECT COUNT(*) FROM t")
        alteration = pool.submit(tenant.execute, "ALTER TABLE t MODIFY k CHAR(9)")
        wait_until(lambda: get_data_bytes(account) > 1.5 * data_bytes, "rows are copied")
        tenant.move()
        query_rows(reader, "COMMIT")
        alteration.result()
    assert tenant.execute("SELECT COUNT(*), MAX(k) FROM t") == [(2000, "999")]
    assert get_data_bytes(account) < 1.1 * data_bytes
    account.verify()


def test_crash_during_an_alteration_keeps_the_table(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(server_count=1, copies=1)
    account = cluster.create_account(server="s0")
    tenant = Tenant.create_in_account(account)
    create_large_table(tenant)
    definition = tenant.execute("SHOW CREATE TABLE t")
    data_bytes = get_data_bytes(account)
    # The reader keeps the alteration from finishing.
    with tenant.connect() as reader, ThreadPoolExecutor() as pool:
        query_rows(reader, "BEGIN")
        query_rows(reader, "SELECT COUNT(*) FROM t")
        alteration = pool.submit(tenant.execute, "ALTER TABLE t MODIFY k CHAR(9)")
        wait_until(lambda: get_data_bytes(account) > 1.5 * data_bytes, "rows are copied")
        assert query_value(reader, "SELECT MAX(k) FROM t") == 1998
        cluster.get_server("s0").restart()
        assert alteration.exception() is not None
    assert tenant.execute("SHOW CREATE TABLE t") == definition
    tenant.execute("ALTER TABLE t COMMENT 'drops the copied rows'")
    assert get_data_bytes(account) < 1.1 * data_bytes
    account.verify()


def test_index_is_built_beside_writers(account: Account) -> None:
    tenant = Tenant.create_in_account(account)
    create_large_table(tenant)
    is_done = threading.Event()

    def change_rows(seed: int) -> None:
        generator = random.Random(seed)
        with tenant.connect() as connection:
            query_rows(connection, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED")
            while not is_done.is_set():
                row_id = generator.randrange(seed, 2100, WRITER_COUNT)
                value = generator.randrange(3)
                query_rows(connection, generator.choice([
                    f"UPDATE t SET k = {value} WHERE id = {row_id}",
                    f"REPLACE t VALUES ({row_id}, {value}, REPEAT('word{value} ', 600))",
                    f"INSERT IGNORE t VALUES ({row_id}, {value}, REPEAT('x', 4000))",
                    f"DELETE FROM t WHERE id = {row_id}",
                ]))

    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        writers = [pool.submit(change_rows, seed) for seed in range(WRITER_COUNT)]
        try:
            for _ in range(10):
                tenant.execute("ALTER TABLE t ADD KEY a (k), ADD FULLTEXT b (padding), LOCK=NONE")
                assert tenant.execute("CHECK TABLE t")[0][3] == "OK"
                tenant.execute("ALTER TABLE t DROP KEY a, DROP KEY b")
        finally:
            is_done.set()
    for writer in writers:
        writer.result()
    account.verify()


@pytest.mark.parametrize("lock, row_count, expected_error", [
    ("NONE", 10, None), ("NONE", 40, 1799), ("DEFAULT", 40, None)])
def test_index_build_includes_a_transaction_that_was_open(
    account: Account, lock: str, row_count: int, expected_error: Optional[int]
) -> None:
    """40 rows of 1 MB are more than a build keeps for replay."""
    tenant = Tenant.create_in_account(account)
    create_large_table(tenant)
    tenant.execute("ALTER TABLE t MODIFY padding MEDIUMTEXT")
    data_bytes = get_data_bytes(account)
    with tenant.connect(autocommit=False) as writer, tenant.connect() as connection:
        query_rows(writer, f"UPDATE t SET k = -1, padding = REPEAT('y', 1e6) LIMIT {row_count}")
        with ThreadPoolExecutor() as pool:
            statement = f"CREATE INDEX i ON t (k) LOCK={lock}"
            build = pool.submit(get_error_number, connection, statement)
            wait_until(lambda: get_data_bytes(account) > data_bytes + 10_000, "entries are added")
            writer.commit()
            assert build.result() == expected_error
    assert tenant.execute("SELECT COUNT(*) FROM t WHERE k = -1") == [(row_count,)]
    account.verify()


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
def test_concurrent_inserts_number_a_group_consecutively(tenant: Tenant, isolation: str) -> None:
    tenant.execute("CREATE TABLE t (g INT, n INT AUTO_INCREMENT, PRIMARY KEY (g, n)) ENGINE=MyISAM")
    statements = [f"SET SESSION TRANSACTION ISOLATION LEVEL {isolation}",
                  *(f"INSERT INTO t (g) VALUES ({index // 10})" for index in range(50))]
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        list(pool.map(lambda _: tenant.execute(*statements), range(WRITER_COUNT)))
    assert tenant.execute("SELECT DISTINCT COUNT(*), MAX(n) FROM t GROUP BY g") == [
        (10 * WRITER_COUNT, 10 * WRITER_COUNT)]
