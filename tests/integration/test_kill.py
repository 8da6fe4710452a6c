"""The reply to KILL is true, and concerns one target, whatever happens to owners and gateways."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial

import pytest

from harness import query_rows, query_value, wait_until
from harness.background import run_in_background
from harness.raw_client import RawClient
from harness.reply_proxy import ReplyProxy
from harness.shop import (
    CONNECTION_ERRORS, create_shop, kill_owner, open_session, wait_for_statement,
)
from harness.sql import get_error_number, open_connection
from harness.tenant import Tenant

INTERRUPTED, UNKNOWN_ID = 1317, 1094
VICTIM_ERRORS = {"KILL QUERY": [INTERRUPTED], "KILL": CONNECTION_ERRORS}
SLOW_INSERT = "INSERT INTO orders (note) VALUES (SLEEP(15))"


def list_statements(connection):
    return {row[0]: row[7] for row in query_rows(connection, "SHOW FULL PROCESSLIST")}


@pytest.fixture
def proxied_shop(make_cluster):
    cluster = make_cluster(start=False, server_count=2, gateway_count=2)
    with closing(ReplyProxy(cluster.servers[0])) as proxy:
        cluster.start()
        yield create_shop(cluster), proxy


@pytest.mark.parametrize("kill", [*VICTIM_ERRORS, "account kill"])
def test_kill_of_a_read_on_an_earlier_owner_survives_a_move(make_cluster, kill):
    cluster = make_cluster(gateway_count=1)
    account = create_shop(cluster)
    victim, killer = open_session(account), open_session(account, member="s1")
    with ThreadPoolExecutor() as pool:
        error_number = pool.submit(get_error_number, victim, "SELECT SLEEP(15)")
        wait_for_statement(account, "SLEEP")
        account.move_to("s1")
        wait_for_statement(account, "SLEEP")
        cluster.gateways[0].pause()
        if kill in VICTIM_ERRORS:
            query_rows(killer, f"{kill} {victim.thread_id()}")
        else:
            cluster.run("account", "kill", account.name)
        account.move_to("s2")
        cluster.gateways[0].resume()
        assert error_number.result() in VICTIM_ERRORS.get(kill, CONNECTION_ERRORS)


@pytest.mark.parametrize("first_statement", ["DO 0", "BEGIN"])
def test_call_that_is_cancelled_during_a_move_keeps_its_session(make_cluster, first_statement):
    cluster = make_cluster(server_count=2, gateway_count=1)
    account = create_shop(cluster)
    account.execute("""CREATE PROCEDURE shop.work() BEGIN
        SET sql_mode = 'ANSI'; INSERT INTO orders VALUES ();
        DO GET_LOCK('started', 0), GET_LOCK('gate', 60); SELECT SLEEP(15); END""")
    killer = open_session(account, "DO GET_LOCK('gate', 0)", member="s0")
    victim = open_session(account, "SET @state = 1, sql_mode = ''", first_statement)
    with ThreadPoolExecutor() as pool:
        error_number = pool.submit(get_error_number, victim, "CALL work()")
        wait_until(lambda: query_value(killer, "SELECT IS_USED_LOCK('started')"))
        cluster.gateways[0].pause()  # The call is then suspended before its last step.
        query_rows(killer, "DO RELEASE_LOCK('gate')")
        wait_until(lambda: query_value(killer, "SELECT IS_USED_LOCK('gate')"))
        query_rows(killer, f"KILL QUERY {victim.thread_id()}")
        account.move_to("s1")
        cluster.gateways[0].resume()
        assert error_number.result() == INTERRUPTED
    assert query_rows(victim, "SELECT @state, @@sql_mode, COUNT(*) FROM orders") == [(1, "", 1)]


def test_kill_waits_for_a_victim_on_an_earlier_owner(cluster):
    account = create_shop(cluster)
    victim, killer = (open_session(account, member="s2") for _ in range(2))
    with ThreadPoolExecutor() as pool:
        error_number = pool.submit(get_error_number, victim, "SELECT SLEEP(15)")
        wait_for_statement(account, "SLEEP")
        account.move_to("s1")
        query_rows(killer, f"KILL {victim.thread_id()}")
        assert victim.thread_id() not in list_statements(killer)
        assert error_number.result() in CONNECTION_ERRORS


@pytest.mark.parametrize("kill", VICTIM_ERRORS)
@pytest.mark.parametrize("fault", ["failover", "reconnect"])
def test_kill_whose_reply_is_lost_takes_effect_once(proxied_shop, fault, kill):
    account, proxy = proxied_shop
    victim, killer, observer = (open_session(account, member=name) for name in ["g0", "g1", "s0"])
    with ThreadPoolExecutor() as pool:
        first_error = pool.submit(get_error_number, victim, SLOW_INSERT)
        wait_for_statement(account, "SLEEP")
        query_rows(killer, "DO 0")  # After 2 s of idleness, a request would precede the KILL.
        proxy.drop_replies()
        kill_error = pool.submit(get_error_number, killer, f"{kill} {victim.thread_id()}")
        wait_until(lambda: sum(map(bool, list_statements(observer).values())) == 1)
        account.cluster.gateways[1].pause()
        if fault == "failover":
            kill_owner(account)
        proxy.reset_connections()
        assert first_error.result() in VICTIM_ERRORS[kill]
        if kill == "KILL QUERY":
            blocker = open_session(account, "LOCK TABLES stock WRITE", member="s1")
            next_error = pool.submit(get_error_number, victim, "DELETE FROM stock")
            wait_for_statement(account, "DELETE")
        account.cluster.gateways[1].resume()
        assert kill_error.result() is None
        if kill == "KILL QUERY":
            blocker.close()
            assert next_error.result() is None


@pytest.mark.parametrize("kill", VICTIM_ERRORS)
@pytest.mark.parametrize("fault", ["silence", "reset", "failover"])
def test_reply_to_kill_is_true_behind_a_paused_gateway(proxied_shop, fault, kill):
    account, proxy = proxied_shop
    victim, bystander, killer = (open_session(account, member=name) for name in ["g0", "g0", "s1"])
    with ThreadPoolExecutor() as pool:
        victim_error = pool.submit(get_error_number, victim, SLOW_INSERT)
        wait_for_statement(account, "SLEEP")
        account.cluster.gateways[0].pause()
        if fault == "failover":
            kill_owner(account)
        elif fault == "reset":
            proxy.reset_connections()
        wait_until(lambda: victim.thread_id() not in list_statements(killer))
        kill_error = get_error_number(killer, f"{kill} {victim.thread_id()}")
        account.cluster.gateways[0].resume()
        # An owner that has never heard of the connection closes it.
        assert kill_error == (UNKNOWN_ID if fault == "failover" else None)
        assert victim_error.result() in (CONNECTION_ERRORS if kill_error else VICTIM_ERRORS[kill])
    assert query_rows(bystander, "SELECT * FROM orders") == []


def test_kill_reaches_a_finished_statement_whose_reply_is_lost(proxied_shop):
    account, proxy = proxied_shop
    killer = open_session(account, "LOCK TABLES stock WRITE", member="s0")
    victim = open_session(account)
    with ThreadPoolExecutor() as pool:
        error_number = pool.submit(get_error_number, victim, "SELECT * FROM stock")
        wait_for_statement(account, "FROM stock")
        account.cluster.gateways[0].pause()
        proxy.drop_replies()
        query_rows(killer, "UNLOCK TABLES")
        wait_until(lambda: not list_statements(killer)[victim.thread_id()])
        query_rows(killer, f"KILL QUERY {victim.thread_id()}")
        proxy.reset_connections()
        account.cluster.gateways[0].resume()
        assert error_number.result() == INTERRUPTED


def test_unknown_id_does_not_close_the_connection_of_another_login(make_cluster):
    cluster = make_cluster(server_count=2, gateway_count=1)
    account = create_shop(cluster)
    account.execute("CREATE USER web IDENTIFIED BY 'secret'")
    victim = open_session(account)
    cluster.gateways[0].pause()
    kill_owner(account)
    with open_connection(cluster.servers[1].sql_port, "web", "secret") as killer:
        assert get_error_number(killer, f"KILL {victim.thread_id()}") == UNKNOWN_ID
    cluster.gateways[0].resume()
    assert query_value(victim, "SELECT 1") == 1


def test_unknown_id_does_not_close_a_later_login(cluster):
    account = create_shop(cluster)
    with RawClient(cluster.servers[2].sql_port) as client, account.connect() as killer:
        connection_id = int.from_bytes(client.greeting.partition(b"\0")[2][:4], "little")
        assert get_error_number(killer, f"KILL {connection_id}") == UNKNOWN_ID
        client.log_in(account.name, account.password)
        account.move_to("s1")
        assert client.read_rows(b"\3SELECT 1") == [b"\x011"]


def test_locks_are_free_after_kill_during_moves(cluster):
    account = create_shop(cluster)

    def kill_sessions(row_id, stop_event):
        killer = open_session(account, member="s1")
        lock_row = f"SELECT * FROM stock WHERE id = {row_id} FOR UPDATE NOWAIT"
        while not stop_event.is_set():
            victim = open_session(account, "BEGIN", lock_row, member="s2")
            query_rows(killer, f"KILL {victim.thread_id()}")
            assert get_error_number(killer, lock_row) is None

    with run_in_background(*(partial(kill_sessions, row_id) for row_id in range(8))):
        for move_count in range(1, 61):
            account.move_to(f"s{move_count % 2}")


def test_kill_query_does_not_revive_a_connection_that_was_reported_unknown(make_cluster):
    account = create_shop(make_cluster(server_count=2, gateway_count=1))
    victim = open_session(account, "BEGIN", "INSERT INTO orders VALUES ()")
    killer = open_session(account, member="s1")
    account.cluster.gateways[0].pause()
    account.move_to("s1")
    assert get_error_number(killer, f"KILL {victim.thread_id()}") == UNKNOWN_ID
    account.move_to("s0")
    get_error_number(killer, f"KILL QUERY {victim.thread_id()}")
    account.cluster.gateways[0].resume()
    assert get_error_number(victim, "COMMIT") in CONNECTION_ERRORS


def test_repeated_commit_keeps_the_rows_after_kill_query(account):
    tenant = Tenant.create_in_account(account)
    tenant.execute("CREATE TABLE t (id INT PRIMARY KEY)")
    deadline = time.monotonic() + 25
    lost_ids = []

    def run_transactions(row_id):
        with tenant.connect() as writer, tenant.connect() as killer, ThreadPoolExecutor(1) as pool:
            connection_id = query_value(writer, "SELECT CONNECTION_ID()")
            while time.monotonic() < deadline and not lost_ids:
                row_id += 1
                query_rows(writer, "BEGIN")
                query_rows(writer, f"INSERT INTO t VALUES ({row_id})")
                cancellation = pool.submit(query_rows, killer, f"KILL QUERY {connection_id}")
                error_number = get_error_number(writer, "COMMIT")
                cancellation.result()
                get_error_number(writer, "DO 0")  # Receives a late interruption.
                if error_number == INTERRUPTED:
                    query_rows(writer, "COMMIT")
                if not query_rows(writer, f"SELECT * FROM t WHERE id = {row_id}"):
                    lost_ids.append(row_id)

    with ThreadPoolExecutor(6) as writers:
        list(writers.map(run_transactions, range(0, 6_000_000, 1_000_000)))
    assert lost_ids == []
