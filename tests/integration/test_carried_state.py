"""A move carries open transactions, locks and temporary tables of any size."""

import threading
from typing import Callable

import pytest

from harness import Account, Cluster
from harness.background import run_in_background
from harness.polling import wait_until
from harness.sql import get_error_number, query_rows, query_value

ROW_COUNT = 1 << 15


@pytest.fixture(name="account")
def create_filled_account(make_cluster: Callable[..., Cluster]) -> Account:
    # With this timeout, the first fence rolls back whatever it cannot carry.
    cluster = make_cluster(server_count=3, gateway_count=1,
                           settings={"moves.large_transaction_timeout": "0s"})
    account = cluster.create_account(server="s0")
    account.execute(
        "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, n INT, data LONGTEXT)",
        "INSERT INTO t VALUES (0, 0, REPEAT('x', 600))",
        *(f"INSERT INTO t SELECT id + {1 << power}, n, data FROM t" for power in range(15)))
    return account


def test_spilled_state_survives_consecutive_moves(account: Account) -> None:
    with account.connect("d", "g0") as session, account.connect("d", "g0") as other:
        # The temporary table also rules out a replay by the gateway.
        for statement in ("CREATE TEMPORARY TABLE report AS SELECT * FROM t", "BEGIN",
                          "UPDATE t SET n = 1", "SAVEPOINT updated",
                          "INSERT INTO t VALUES (-1, 0, REPEAT('y', 40000000))",
                          "DELETE FROM report WHERE id >= 10"):
            query_rows(session, statement)
        for server in ("s1", "s2", "s0"):
            account.move_to(server)
        assert get_error_number(other, "SELECT n FROM t WHERE id = 30000 FOR UPDATE NOWAIT") == 1205
        assert query_value(session, "SELECT data = REPEAT('y', 40000000) FROM t WHERE id = -1") == 1
        assert query_value(session, "SELECT COUNT(*) FROM report") == 10
        query_rows(session, "ROLLBACK TO updated")
        account.move_to("s1")
        session.commit()
        assert query_value(session, "SELECT SUM(LENGTH(data)) FROM report") == 600 * ROW_COUNT
        assert query_rows(other, "SELECT COUNT(*), SUM(n) FROM t") == [(ROW_COUNT, ROW_COUNT)]
    account.verify()


def test_moves_complete_while_one_transaction_keeps_growing(account: Account) -> None:
    batch_count = 0

    def import_rows(stop: threading.Event) -> None:
        nonlocal batch_count
        with account.connect("d", "g0", autocommit=False) as session:
            query_rows(session, "DO GET_LOCK('rules out a replay', 0)")
            while not stop.is_set():
                query_rows(session, "INSERT INTO imported SELECT id + %s, 1, data FROM t "
                           "WHERE id < 200", 200 * batch_count)
                batch_count += 1
            session.commit()

    account.execute("CREATE TABLE d.imported LIKE d.t")
    with run_in_background(import_rows):
        wait_until(lambda: batch_count > 100, "the transaction has spilled")
        for server in ("s1", "s0"):
            account.move_to(server)
    assert account.execute("SELECT SUM(n) FROM d.imported") == [(200 * batch_count,)]


def test_old_snapshots_survive_consecutive_moves(account: Account) -> None:
    with account.connect("d", "g0") as first, account.connect("d", "g0") as second:
        for reader in (first, second):
            query_rows(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
            account.execute("UPDATE d.t SET n = n + 1", "UPDATE d.t SET n = n + 1 WHERE id < 10")
        for server in ("s1", "s2"):
            account.move_to(server)
            account.execute("DELETE FROM d.t ORDER BY id LIMIT 5")
            assert query_rows(first, "SELECT COUNT(*), SUM(n) FROM t") == [(ROW_COUNT, 0)]
            assert query_value(second, "SELECT SUM(n) FROM t") == ROW_COUNT + 10
            assert query_value(second, "SELECT n FROM t WHERE id = 3") == 2
