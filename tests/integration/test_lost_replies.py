"""A connection reset that loses one reply leaves a session its locks and temporary tables."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from harness import query_rows, query_value, wait_until
from harness.reply_proxy import ReplyProxy
from harness.shop import open_session
from harness.sql import get_error_number

OPEN_BUG = pytest.mark.xfail(strict=True, raises=AssertionError,
                             reason="journal/bugs/lost_reply_discards_kept_transaction.md")
LARGE_UPDATE = "UPDATE t SET payload = REPEAT('{}', 900000)"


# `statements` follow an UPDATE that locks the row for which another session waits.
@pytest.mark.parametrize("statements, lost_statement", [
    pytest.param([], "UPDATE t SET payload = 'a'", id="small_update"),
    pytest.param(["SAVEPOINT s"], "RELEASE SAVEPOINT s", id="release_savepoint"),
    pytest.param([LARGE_UPDATE.format("a")], LARGE_UPDATE.format("b"), id="large_update"),
    pytest.param(["CREATE TEMPORARY TABLE u (n INT)", "INSERT INTO u VALUES (1)"], "COMMIT",
                 id="temporary_table_commit", marks=OPEN_BUG),
])
def test_session_continues_after_a_lost_reply(make_cluster, statements, lost_statement):
    cluster = make_cluster(start=False, server_count=1, gateway_count=1)
    server = cluster.servers[0]
    with closing(ReplyProxy(server)) as proxy, ThreadPoolExecutor() as pool:
        cluster.start()
        account = cluster.create_account()
        account.execute("CREATE DATABASE shop",
                        "CREATE TABLE shop.t (id INT PRIMARY KEY, n INT, payload LONGTEXT)",
                        "INSERT INTO shop.t VALUES (1, 0, '')")
        waiter, observer = (open_session(account, member="s0") for _ in range(2))
        with closing(open_session(account, "BEGIN", "UPDATE t SET n = 1", *statements)) as holder:
            increment = pool.submit(query_rows, waiter, "UPDATE t SET n = n + 10")
            wait_until(lambda: query_rows(
                observer, "SHOW STATUS LIKE 'Innodb_row_lock_waits'")[0][1] != "0")
            query_rows(holder, "DO 0")  # An idle session would first ask for the sequence.
            initial_count = server.read_metrics()["tenantdb_statements_total"]
            proxy.drop_replies()
            error_number = pool.submit(get_error_number, holder, lost_statement)
            wait_until(lambda: server.read_metrics()["tenantdb_statements_total"] > initial_count,
                       "lost_statement has run")
            proxy.reset_connections()
            assert error_number.result() is None
            assert get_error_number(holder, "COMMIT") is None
        increment.result()
        assert query_value(observer, "SELECT n FROM t") == 11


@pytest.mark.parametrize("has_other_commit", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError,
    reason="journal/bugs/lost_reply_fails_commit_without_writes.md"))])
def test_commit_without_writes_succeeds_after_a_lost_reply(make_cluster, has_other_commit):
    cluster = make_cluster(start=False, server_count=1, gateway_count=1)
    server = cluster.servers[0]
    with closing(ReplyProxy(server)) as proxy, ThreadPoolExecutor() as pool:
        cluster.start()
        account = cluster.create_account()
        account.execute("CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY, n INT)",
                        "INSERT INTO shop.t VALUES (1, 0)")
        with (closing(open_session(account, member="s0")) as writer,
              closing(open_session(account, "BEGIN", "SELECT * FROM t FOR UPDATE")) as holder):
            query_rows(holder, "DO 0")  # An idle session would first ask for the sequence.
            initial_count = server.read_metrics()["tenantdb_statements_total"]
            proxy.drop_replies()
            error_number = pool.submit(get_error_number, holder, "COMMIT")
            wait_until(lambda: server.read_metrics()["tenantdb_statements_total"] > initial_count,
                       "COMMIT has run")
            if has_other_commit:
                query_rows(writer, "UPDATE t SET n = 1")
            proxy.reset_connections()
            assert error_number.result() is None
