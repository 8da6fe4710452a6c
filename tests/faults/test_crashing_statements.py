"""A statement that crashes every server that runs it takes down only the first."""

import pymysql
import pytest

from harness import query_rows, wait_until
from harness.commands import get_build_directory


@pytest.fixture
def account(make_cluster, monkeypatch):
    cluster = make_cluster(server_count=2, gateway_count=1, settings={"threads": 1})
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(get_build_directory() / "libtenantdb-planted-crash.so"))
        # tests/run-sanitized must not collect the reports of planted crashes.
        patch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0")
        patch.setenv("TSAN_OPTIONS", "")
        for server in cluster.servers:
            server.restart()
    account = cluster.create_account(server="s0")
    account.execute(
        "CREATE DATABASE shop", "CREATE TABLE shop.files (id INT PRIMARY KEY, digest TEXT)")
    return account


@pytest.mark.parametrize("expression", [
    "ACOS(id)", "ASIN(id)", "ASIN(LENGTH(REPEAT(id, 300000)) > 0)",
], ids=["abort", "stack-overflow", "on-worker"])
def test_standby_refuses_the_statement(account, expression):
    with account.connect("shop", server="g0") as connection:
        query_rows(connection, "BEGIN")
        query_rows(connection, "INSERT INTO files VALUES (1, 'none')")
        for _ in ["replay by the gateway", "retry by the client"]:
            with pytest.raises(pymysql.Error, match="has crashed a server"):
                query_rows(connection, f"UPDATE files SET digest = {expression}")
        query_rows(connection, "COMMIT")
        assert query_rows(connection, "SELECT * FROM files") == [(1, "none")]
    wait_until(lambda: not account.cluster.get_server("s0").is_running())
    assert account.cluster.get_server("s1").is_running()


def test_standby_refuses_the_statement_with_other_literals(account):
    other_account = account.cluster.create_account(server="s1")
    other_account.execute("CREATE DATABASE shop", "CREATE TABLE shop.files (id INT)")
    with account.connect("shop", server="g0") as connection:
        query_rows(connection, "INSERT INTO files VALUES (1, 'none')")
        for text in ["SELECT ACOS(id) FROM files WHERE id IN (1)",
                     "SELECT ACOS(id) FROM files WHERE id IN (1, -2.5, '3', NULL)",
                     "select /* trace=7 */ acos(id)\nfrom files where id in (0x01, 1);"]:
            with pytest.raises(pymysql.Error, match="has crashed a server"):
                query_rows(connection, text)
        assert query_rows(connection, "SELECT ABS(id) FROM files WHERE id IN (1)") == [(1,)]
    # Without rows, the function is not called.
    assert other_account.execute(
        "SELECT ACOS(id) FROM files WHERE id IN (1)", database="shop") == []


def test_standby_refuses_a_prepared_statement_by_its_text(account):
    with account.connect("shop", server="g0") as connection:
        query_rows(connection, "INSERT INTO files VALUES (1, 'none')")
        for name in ["first", "second"]:
            query_rows(connection, f"PREPARE {name} FROM 'SELECT ACOS(id) FROM files'")
        for name in ["first", "second"]:
            with pytest.raises(pymysql.Error, match="has crashed a server"):
                query_rows(connection, f"EXECUTE {name}")
        query_rows(connection, "PREPARE first FROM 'SELECT id FROM files'")
        assert query_rows(connection, "EXECUTE first") == [(1,)]
