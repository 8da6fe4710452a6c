"""The documented rolling upgrade under load. $OLD_TENANTDB is the program of c7f2cd31 (0.4.0)."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from pymysql.cursors import SSCursor

from faults.admin import wait_until_healthy
from harness.archive import wait_until_archived
from harness.background import run_in_background
from harness.polling import wait_until
from harness.shop import create_shop, kill_owner, open_session
from harness.sql import get_error_number, query_rows, read_replies
from histories.checker import check_replies, check_rows
from histories.clients import create_clients, create_schema, wait_for_progress
from histories.record import GATEWAY, Record
from integration.test_archived_history import MIN_OMITTED_AGE_SECONDS
from integration.test_session_histories import read_rows

pytestmark = pytest.mark.skipif("OLD_TENANTDB" not in os.environ, reason="OLD_TENANTDB is not set")
OLD_BUILD_DIRECTORY = str(Path(os.environ.get("OLD_TENANTDB", "")).parent)


def create_mixed_shop(make_cluster, monkeypatch, upgraded_index):
    with monkeypatch.context() as patch:
        patch.setenv("TENANTDB_BUILD", OLD_BUILD_DIRECTORY)
        cluster = make_cluster(server_count=2, gateway_count=1)
        cluster.create_account("earlier")  # Initializes the directory.
    cluster.servers[upgraded_index].restart()
    return create_shop(cluster)


def test_rolling_upgrade_loses_nothing_and_fails_no_statement(make_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("TENANTDB_BUILD", OLD_BUILD_DIRECTORY)
        cluster = make_cluster(gateway_count=1)
        accounts = [cluster.create_account(server=server.name) for server in cluster.servers]
        for account in accounts:
            create_schema(account)
        wait_until_healthy(cluster.directory)
    client_groups = [
        [client for client in create_clients(account) if client.member == GATEWAY]
        for account in accounts
    ]
    clients = sum(client_groups, [])
    with run_in_background(*(client.run_until for client in clients)):
        for server in cluster.servers:
            wait_for_progress(clients)
            server.terminate()
            server.start()
            wait_until_healthy(cluster.directory)
        wait_for_progress(clients)
    cluster.gateways[0].terminate()
    cluster.gateways[0].start()

    for account, group in zip(accounts, client_groups):
        balances = [
            account.execute(f"SELECT amount FROM {database}.balance")[0][0]
            for database in ["checking", "savings"]
        ]
        record = Record(
            history=[operation for client in group for operation in client.history], faults=[],
            rows=read_rows(account), balances=balances, logs={}, followed_log=[],
            restored_sequence=0, restored_rows={})
        print(f"account={account.name} operation_count={len(record.history)}")
        assert [*check_replies(record), *check_rows(record)] == []
        assert account.verify()["match"]
        account.connect(server=GATEWAY).close()


@pytest.mark.parametrize("upgraded_index", [0, 1], ids=["old_standby", "old_owner"])
def test_transactions_survive_a_failover_between_versions(
        make_cluster, monkeypatch, upgraded_index):
    account = create_mixed_shop(make_cluster, monkeypatch, upgraded_index)
    reader = open_session(account, "BEGIN", "SELECT 1 FROM stock LIMIT 0", "SELECT 1 FROM stock")
    amounts = account.execute("SELECT amount FROM shop.stock")
    account.execute("UPDATE shop.stock SET amount = amount + 1")
    writer = open_session(account, "BEGIN", "INSERT INTO orders VALUES ()")
    kill_owner(account)
    assert get_error_number(writer, "COMMIT") is None
    assert account.execute("SELECT COUNT(*) FROM shop.orders") == [(1,)]
    assert query_rows(reader, "SELECT amount FROM stock") == amounts


@pytest.mark.parametrize("upgraded_index", [0, 1], ids=["old_standby", "old_owner"])
def test_call_survives_a_failover_between_versions(make_cluster, monkeypatch, upgraded_index):
    account = create_mixed_shop(make_cluster, monkeypatch, upgraded_index)
    connection = open_session(
        account, "CREATE PROCEDURE add_order() INSERT INTO orders VALUES ()",
        "CREATE PROCEDURE add_orders() BEGIN INSERT INTO orders VALUES (); CALL add_order(); END",
        "BEGIN", "CALL add_orders()")
    kill_owner(account)
    assert get_error_number(connection, "COMMIT") is None
    assert account.execute("SELECT COUNT(*) FROM shop.orders") == [(2,)]


@pytest.mark.parametrize("upgraded_index", [0, 1], ids=["old_standby", "old_owner"])
def test_request_that_ends_after_a_nested_call_survives_a_failover_between_versions(
        make_cluster, monkeypatch, upgraded_index):
    account = create_mixed_shop(make_cluster, monkeypatch, upgraded_index)
    connection = open_session(
        account, "CREATE PROCEDURE add_orders() BEGIN"
        " INSERT INTO orders VALUES (); INSERT INTO orders VALUES (); END",
        "CREATE PROCEDURE run_steps() BEGIN INSERT INTO orders VALUES ();"
        " START TRANSACTION; CALL add_orders(); SELECT SLEEP(2); COMMIT; END")
    with ThreadPoolExecutor() as executor:
        call = executor.submit(read_replies, connection, "CALL run_steps()")
        wait_until(lambda: account.execute("SELECT * FROM shop.orders"), "the call has committed")
        time.sleep(0.5)
        kill_owner(account)
        call.result()
    assert account.execute("SELECT COUNT(*) FROM shop.orders") == [(3,)]


@pytest.mark.parametrize("upgraded_index", [0, 1], ids=["old_standby", "old_owner"])
def test_multiple_results_survive_a_failover_between_versions(
        make_cluster, monkeypatch, upgraded_index):
    account = create_mixed_shop(make_cluster, monkeypatch, upgraded_index)
    query = "SELECT amount FROM stock WHERE id = 1"
    account.execute("USE shop", f"CREATE PROCEDURE read_stock() BEGIN {query}; {query}; END")
    connections = [
        open_session(account, "BEGIN", "INSERT INTO orders VALUES ()", text)
        for text in ["CALL read_stock()", f"{query}; {query}; DO 0"]
    ]
    kill_owner(account)
    assert [get_error_number(connection, "COMMIT") for connection in connections] == [None, None]
    assert account.execute("SELECT COUNT(*) FROM shop.orders") == [(2,)]


@pytest.mark.parametrize("text", ["CALL read_stock()", "{}; DO 0"], ids=["call", "script"])
def test_large_result_survives_the_restart_of_an_old_owner(make_cluster, monkeypatch, text):
    account = create_mixed_shop(make_cluster, monkeypatch, upgraded_index=1)
    query = "SELECT REPEAT('x', 100000) FROM stock a, stock b"
    account.execute("USE shop", f"CREATE PROCEDURE read_stock() {query}")
    cursor = open_session(account).cursor(SSCursor)
    cursor.execute(text.format(query))
    time.sleep(0.5)  # The result fills the socket buffers.
    account.cluster.servers[0].terminate()
    assert len(cursor.fetchall()) == 400


@pytest.mark.parametrize("upgraded_index", [0, 1], ids=["old_standby", "old_owner"])
def test_myisam_read_survives_a_failover_between_versions(
        make_cluster, monkeypatch, upgraded_index):
    account = create_mixed_shop(make_cluster, monkeypatch, upgraded_index)
    account.execute("ALTER TABLE shop.stock ENGINE MyISAM")
    connection = open_session(
        account, "BEGIN", "SELECT * FROM stock", "INSERT INTO orders VALUES ()")
    account.execute("UPDATE shop.stock SET amount = 1")
    kill_owner(account)
    assert get_error_number(connection, "COMMIT") is None
    assert account.execute("SELECT COUNT(*) FROM shop.orders") == [(1,)]


def test_explicit_snapshot_covers_myisam_tables_after_a_move_to_an_upgraded_server(
        make_cluster, monkeypatch):
    account = create_mixed_shop(make_cluster, monkeypatch, upgraded_index=1)
    account.execute("ALTER TABLE shop.stock ENGINE MyISAM")
    connection = open_session(account, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
    account.execute("UPDATE shop.stock SET amount = 1")
    account.move_to("s1")
    assert query_rows(connection, "SELECT SUM(amount) FROM stock") == [(0,)]


def test_old_owner_writes_the_tables_of_an_upgraded_server(make_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("TENANTDB_BUILD", OLD_BUILD_DIRECTORY)
        cluster = make_cluster(server_count=2)
        cluster.create_account("earlier")  # Initializes the directory.
    old_server, new_server = cluster.servers
    new_server.restart()
    account = cluster.create_account(server=new_server.name)
    account.execute("CREATE DATABASE shop COLLATE utf8mb4_bin")
    elements = {
        "laps": "seconds DOUBLE, duration TIME(6) AS (seconds) STORED",
        "rates": "rate FLOAT(7,3), CHECK (rate IN (0.1, 5))",
        "visits": "code INT, KEY ((EXTRACT(DAY FROM code)))",
        "flags": "name TEXT, matches INT AS (LOWER(name) = JSON_VALUE(name, '$.a')) STORED",
        "stock": "body JSON, total INT AS (id * 2), day DATE DEFAULT (CURDATE()), CHECK (id > 0)",
    }
    for table, element in elements.items():
        account.execute(f"CREATE TABLE shop.{table} (id INT, {element})")

    for server in [old_server, new_server]:
        wait_until_healthy(cluster.directory)
        cluster.run("move", account.name, "--to", server.name)
        account.execute(*(f"INSERT INTO shop.{table} (id) VALUES (1)" for table in elements))
    assert account.verify()["match"]


def test_old_owner_resumes_temporary_tables_and_refuses_another_division_scale(
        make_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("TENANTDB_BUILD", OLD_BUILD_DIRECTORY)
        cluster = make_cluster(server_count=2)
        cluster.create_account("earlier")  # Initializes the directory.
    old_server, new_server = cluster.servers
    new_server.restart()
    account = cluster.create_account(server=new_server.name)
    columns = "(n DOUBLE, third DECIMAL(20, 12) AS (n / 3) STORED)"
    account.execute("CREATE DATABASE shop", "SET div_precision_increment = 12",
                    f"CREATE TABLE shop.thirds {columns}")
    with account.connect("shop", server=new_server.name) as connection:
        query_rows(connection, f"CREATE TEMPORARY TABLE scratch {columns}")
        query_rows(connection, "INSERT INTO scratch (n) VALUES (3)")
        wait_until_healthy(cluster.directory)
        account.move_to(old_server.name)
        assert query_rows(connection, "SELECT * FROM scratch") == [(3, 1)]
        assert get_error_number(connection, "INSERT INTO thirds (n) VALUES (1)") == 1030
        account.move_to(new_server.name)
        query_rows(connection, "INSERT INTO thirds (n) VALUES (1)")


def test_upgraded_table_applies_keys_in_index_order(make_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("TENANTDB_BUILD", OLD_BUILD_DIRECTORY)
        cluster = make_cluster(server_count=1)
        account = create_shop(cluster)
    account.execute("CREATE TABLE shop.users (id INT UNIQUE, phone INT UNIQUE) "
                    "SELECT 1 AS id, 2 AS phone")
    account.execute("CREATE TABLE shop.tokens (id INT, phone INT, "
                    "CONSTRAINT late FOREIGN KEY (id) REFERENCES users (id) ON DELETE CASCADE, "
                    "CONSTRAINT early FOREIGN KEY (phone) REFERENCES users (phone))")
    account.execute("INSERT INTO shop.tokens VALUES (1, 2)")
    account.execute("CREATE TABLE shop.links (code INT UNIQUE, parent INT, "
                    "FOREIGN KEY (parent) REFERENCES links (code))")
    account.execute("INSERT INTO shop.links VALUES (1, 1)")
    cluster.servers[0].restart()
    with account.connect("shop") as connection:
        assert get_error_number(connection, "DELETE FROM links") == 1451
    account.execute("DELETE FROM shop.users")
    assert account.execute("SELECT * FROM shop.tokens") == []


def test_old_server_is_a_witness_and_one_of_two_standbys(make_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("TENANTDB_BUILD", OLD_BUILD_DIRECTORY)
        cluster = make_cluster()
        cluster.create_account("earlier")  # Initializes the directory.
    cluster.run("drain", "s2")
    for server in cluster.servers[:2]:
        server.restart()
    account = cluster.create_account(server="s0")
    wait_until(lambda: account.get_status()["copies"] == ["s0", "s1"])
    cluster.run("drain", "s2", "--cancel")

    cluster.servers[1].kill()
    wait_until(lambda: account.get_status()["witness"] == "s2")
    account.execute("CREATE DATABASE shop")
    cluster.servers[1].start()
    cluster.run("account", "placement", account.name, "--copies", 3)
    wait_until(lambda: len(account.get_status()["copies"]) == 3)
    assert account.verify()["match"]


def test_account_with_archived_history_moves_to_an_old_server(make_cluster, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("TENANTDB_BUILD", OLD_BUILD_DIRECTORY)
        cluster = make_cluster(server_count=2, copies=1, settings={
            "archive.upload_interval": "100ms", "archive.segment_size": "64KiB"})
        cluster.create_account("earlier")  # Initializes the directory.
    cluster.servers[0].restart()
    account = cluster.create_account(server="s0")
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.notes (body LONGTEXT)",
                    *["INSERT INTO shop.notes VALUES (REPEAT('x', 100000))"] * 30)
    wait_until_archived(cluster)
    time.sleep(MIN_OMITTED_AGE_SECONDS)
    account.execute(*["INSERT INTO shop.notes VALUES ('recent')"] * 2)
    account.move_to("s1")
    assert account.execute("SELECT COUNT(*) FROM shop.notes") == [(32,)]
    assert account.verify()["match"]
