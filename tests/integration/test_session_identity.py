"""A session keeps the login that it authenticated as, and a kill ends it on every owner."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from pymysql.constants import COMMAND

from harness import query_rows, query_value, wait_until
from harness.background import run_in_background
from harness.raw_client import NATIVE_PASSWORD, RawClient, compute_auth_response, get_error_code
from harness.reply_proxy import ReplyProxy
from harness.shop import (
    CONNECTION_ERRORS, create_shop, kill_owner, open_session, wait_for_statement,
)
from harness.sql import get_error_number, open_connection


@pytest.mark.parametrize("host, change, expected_error", [
    ("127.0.0.1", ["CREATE USER {}@'%'", "DROP USER {}@'127.0.0.1'", "GRANT ALL ON *.* TO {}"],
     1045),
    ("%", ["DROP USER {}", "CREATE USER {}", "GRANT ALL ON *.* TO {}"], 1045),
    ("%", ["CREATE USER {}@'127.0.0.1'", "GRANT ALL ON *.* TO {}@'127.0.0.1'"], 1142),
])
def test_session_never_adopts_another_login(cluster, host, change, expected_error):
    account = create_shop(cluster)
    name = f"{account.name}_web"
    account.execute(f"CREATE USER {name}@'{host}' IDENTIFIED BY 'secret'")
    connection = open_connection(cluster.servers[2].sql_port, name, "secret")
    account.execute(*(statement.format(name) for statement in change))
    assert get_error_number(connection, "SELECT * FROM shop.stock") == expected_error
    account.move_to("s1")
    assert get_error_number(connection, "SELECT * FROM shop.stock") == expected_error


def change_user(client, account):
    response = compute_auth_response(account.password, client.challenge)
    reply = client.run_command(
        b"\x11" + account.name.encode() + b"\0\x14" + response + b"\0\x2d\0"
        + NATIVE_PASSWORD + b"\0")
    if reply[0] == 0xFE:
        client.send_packet(compute_auth_response(account.password, reply[-21:-1]))
        client.read_packet()


def test_old_kill_spares_the_statements_after_change_user(account):
    with RawClient(account.cluster.servers[0].sql_port) as client, ThreadPoolExecutor() as pool:
        client.log_in(account.name, account.password)
        reply = pool.submit(client.run_command, b"\3DO SLEEP(15)")
        wait_for_statement(account, "SLEEP")
        (process,) = [row for row in account.execute("SHOW PROCESSLIST") if "DO SLEEP" in str(row)]
        account.execute(f"KILL QUERY {process[0]}")
        reply.result()
        change_user(client, account)
        account.move_to("s1")
        assert client.run_command(b"\3CREATE DATABASE shop")[0] == 0


def test_slow_kill_spares_the_next_statement(make_cluster):
    cluster = make_cluster(server_count=2)
    account = create_shop(cluster)
    victim, killer = (account.connect(server="s0") for _ in range(2))
    paused_processes = [*cluster.etcd_members, cluster.servers[1]]
    with ThreadPoolExecutor() as pool:
        error_numbers = pool.submit(
            lambda: [get_error_number(victim, f"SELECT SLEEP({seconds})") for seconds in (5, 1)])
        wait_for_statement(account, "SLEEP")
        for process in paused_processes:
            process.pause()
        kill = pool.submit(query_rows, killer, f"KILL QUERY {victim.thread_id()}")
        time.sleep(5.5)
        for process in reversed(paused_processes):
            process.resume()
        kill.result()
        assert error_numbers.result() == [1317, None]


def test_statement_handle_is_invalid_after_change_user(account):
    with RawClient(account.cluster.servers[0].sql_port) as client:
        client.log_in(account.name, account.password)
        old_id = client.prepare("DO 1")
        change_user(client, account)
        client.prepare("DO 2")
        assert get_error_code(client.run_command(b"\x17" + old_id + b"\0\1\0\0\0")) == 1243


@pytest.mark.parametrize("opening_statement", ["DO 0", "BEGIN; DELETE FROM stock"])
@pytest.mark.parametrize("fault", ["failover", "reconnect"])
def test_killed_statement_whose_reply_is_lost_does_not_run_again(
    make_cluster, fault, opening_statement
):
    cluster = make_cluster(start=False, server_count=2, gateway_count=1)
    with closing(ReplyProxy(cluster.servers[0])) as proxy, ThreadPoolExecutor() as pool:
        cluster.start()
        account = create_shop(cluster)
        victim = open_session(account, opening_statement)
        error_number = pool.submit(
            get_error_number, victim, "INSERT INTO orders (note) VALUES (SLEEP(15))")
        wait_for_statement(account, "SLEEP")
        proxy.drop_replies()
        account.execute(f"KILL QUERY {victim.thread_id()}")
        if fault == "failover":
            kill_owner(account)
        proxy.reset_connections()
        assert error_number.result() == 1317
        assert query_rows(victim, "SELECT * FROM orders") == []


def test_statement_killed_during_its_transactions_replay_does_not_run(make_cluster):
    cluster = make_cluster(server_count=2, gateway_count=1)
    account = create_shop(cluster)
    victim = open_session(account, "BEGIN", "SELECT * FROM stock")
    with ThreadPoolExecutor() as pool:
        error_number = pool.submit(
            get_error_number, victim, "INSERT INTO orders (note) VALUES (SLEEP(15))")
        wait_for_statement(account, "SLEEP")
        cluster.gateways[0].pause()
        kill_owner(account)
        blocker = open_session(account, "LOCK TABLES stock WRITE", member="s1")
        cluster.gateways[0].resume()
        wait_until(
            lambda: query_rows(blocker, "SHOW STATUS LIKE 'Innodb_row_lock_waits'")[0][1] != "0",
            "the replay waits for the lock")
        query_rows(blocker, f"KILL QUERY {victim.thread_id()}")
        blocker.close()
        assert error_number.result() == 1317


@pytest.mark.parametrize("member", ["s0", "s1"])
@pytest.mark.parametrize("wait", ["SLEEP(600)", "GET_LOCK('leader', 600)"])
@pytest.mark.parametrize("end", ["disconnect", "kill"])
def test_end_of_a_connection_cancels_its_wait(cluster, member, wait, end):
    account = create_shop(cluster)
    with open_session(account, "DO GET_LOCK('leader', 0)", member="s0") as leader:
        victim = open_session(account, "DO GET_LOCK('job', 0)", member=member)
        victim._execute_command(COMMAND.COM_QUERY, f"DO {wait}")
        wait_for_statement(account, "600)")
        if end == "kill":
            query_rows(leader, f"KILL {victim.thread_id()}")
        else:
            victim.close()
        assert account.execute("SELECT GET_LOCK('job', 20)") == [(1,)]


@pytest.mark.parametrize("method", ["statement", "kill_all", "suspend"])
def test_session_killed_behind_a_paused_gateway_never_resumes(make_cluster, method):
    cluster = make_cluster(start=False, server_count=1, gateway_count=1)
    with closing(ReplyProxy(cluster.servers[0])) as proxy:
        cluster.start()
        account = create_shop(cluster)
        victim = open_session(account, "BEGIN", "DELETE FROM stock")
        cluster.gateways[0].pause()
        proxy.drop_replies()
        if method == "statement":
            account.execute(f"KILL {victim.thread_id()}")
        proxy.reset_connections()
        if method == "kill_all":
            cluster.run("account", "kill", account.name)
        elif method == "suspend":
            cluster.run("account", "suspend", account.name)
            cluster.run("account", "resume", account.name)
        cluster.servers[0].restart()
        cluster.gateways[0].resume()
        assert get_error_number(victim, "COMMIT") in CONNECTION_ERRORS
        survivor = open_session(account)
        cluster.servers[0].restart()
        assert query_value(survivor, "SELECT COUNT(*) FROM stock") == 20


def test_kill_finds_and_ends_its_victim_during_moves(cluster):
    account = create_shop(cluster)

    def kill_sessions(stop_event):
        killer = open_session(account, member="s1")
        while not stop_event.is_set():
            victim = open_session(account, "BEGIN", "INSERT INTO orders VALUES ()", member="s2")
            query_rows(killer, f"KILL {victim.thread_id()}")
            assert get_error_number(victim, "COMMIT") in CONNECTION_ERRORS

    with run_in_background(*[kill_sessions] * 4):
        for move_count in range(1, 21):
            account.move_to(f"s{move_count % 2}")
    assert account.execute("SELECT * FROM shop.orders") == []


def test_nothing_commits_after_suspension(cluster):
    """The limit on the commit rate delays the commits for longer than a second."""
    account = create_shop(cluster)
    connections = [
        open_session(account, "BEGIN", f"DELETE FROM stock WHERE id = {index}", member="s0")
        for index in range(6)
    ]
    cluster.run("account", "limits", account.name, "--commit-rate", 1)
    with ThreadPoolExecutor(len(connections)) as pool:
        for connection in connections:
            pool.submit(get_error_number, connection, "COMMIT")
        wait_for_statement(account, "COMMIT")
        cluster.run("account", "suspend", account.name)
        assert cluster.run_json("account", "sessions", account.name)["sessions"] == []


def test_idle_session_keeps_no_file_of_a_dropped_account(make_cluster, tmp_path):
    cluster = make_cluster(server_count=2, gateway_count=1)
    account = create_shop(cluster)
    with open_session(account, "INSERT INTO orders VALUES ()"):
        cluster.run("snapshot", "create", account.name, "--output", tmp_path / "snapshot")
        assert list(cluster.directory.glob("s*/data/accounts/*/log"))
        cluster.run("account", "drop", "--purge", account.name)
        wait_until(lambda: not list(cluster.directory.glob("s*/data/accounts/*/log")))
