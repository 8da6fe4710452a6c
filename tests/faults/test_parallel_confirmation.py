"""Reads that a gateway confirms. Each scenario runs in a network namespace of its own."""

import itertools
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pymysql
import pytest

from faults.admin import read_account_state
from faults.checker import find_violations
from faults.clients import create_schema, record_history
from faults.test_broken_links import run_scenario
from harness import query_rows, query_value, wait_until
from harness.load import PASSWORD
from harness.shop import wait_for_standby, wait_for_statement
from harness.sql import open_connection

# Each gives 1 before the takeover, and 2 after it.
READS = [
    "SELECT id FROM t", "SELECT id FROM t FOR UPDATE", "SELECT id, REPEAT('x', 500000) FROM t",
    "SELECT COUNT(*) FROM information_schema.tables WHERE table_schema = 'd'",
    "SELECT 2 - IS_FREE_LOCK('job')",
]


def count_confirmations(member):
    return member.read_metrics()["tenantdb_parallel_confirmations_total"]


def is_read_confirmed_by(member, connection):
    count = count_confirmations(member)
    query_rows(connection, "SELECT * FROM t")
    return count_confirmations(member) > count


def find_standby(account):
    wait_for_standby(account)
    return account.get_status()["standby"]


def check_every_kind_of_gateway_confirms(cluster, firewall, account):
    find_standby(account)
    for member in [cluster.gateways[0], *cluster.servers[1:]]:
        with account.connect("d", member.name) as connection:
            wait_until(lambda: is_read_confirmed_by(member, connection))
            count = count_confirmations(member)
            for statement in ["INSERT INTO t VALUES (1)", "BEGIN", "DELETE FROM t", "COMMIT"]:
                query_rows(connection, statement)
            account.connect("d", member.name).close()
            assert count_confirmations(member) == count + 2  # The DELETE and the login.


def check_replaced_owner_gives_no_stale_reply(cluster, firewall, account):
    """Owner and gateway sleep through a takeover, and then reach only each other."""
    def get_login_error():
        try:
            open_connection(gateway.sql_port, "web", "old").close()
        except pymysql.OperationalError as error:
            return error.args[0]

    standby, owner, gateway = find_standby(account), cluster.servers[0], cluster.gateways[0]
    account.execute("INSERT INTO d.t VALUES (1)", "CREATE USER web IDENTIFIED BY 'old'")
    assert get_login_error() is None
    connections = [account.connect("d", "g0") for _ in READS]
    for connection, statement in zip(connections, READS):
        wait_until(lambda: is_read_confirmed_by(gateway, connection))
        assert query_rows(connection, statement)[0][0] == 1
    gateway.pause()
    owner.pause()
    firewall.drop_packets(["s1", "s2", "etcd0"], ["s0", "g0"])
    with account.connect("d", standby) as writer, ThreadPoolExecutor(16) as pool:
        for statement in ["UPDATE t SET id = 2", "CREATE TABLE u (id INT)", "DO GET_LOCK('job', 0)",
                          "ALTER USER web IDENTIFIED BY 'new'"]:
            query_rows(writer, statement)
        results = pool.map(query_rows, connections, READS)
        login_error = pool.submit(get_login_error)
        gateway.resume()
        owner.resume()
        time.sleep(0.5)
        firewall.heal_partitions()
        assert [rows[0][0] for rows in results] == [2] * len(READS)
        assert login_error.result() == 1045


def check_reads_continue_without_a_link_to_the_standby(cluster, firewall, account):
    standby, gateway = find_standby(account), cluster.gateways[0]
    with account.connect("d", "g0") as connection:
        wait_until(lambda: is_read_confirmed_by(gateway, connection))
        firewall.drop_packets(["g0"], [standby])
        assert query_value(connection, "SELECT GET_LOCK('job', 0)") == 1
        assert not is_read_confirmed_by(gateway, connection)
        firewall.heal_partitions()
        wait_until(lambda: is_read_confirmed_by(gateway, connection))
        assert query_value(connection, "SELECT RELEASE_LOCK('job')") == 1


def check_handover_confirms_an_earlier_reply(cluster, firewall, account):
    """The reply waits in the gateway's socket during the move. Withdrawing it loses the lock."""
    standby, gateway = find_standby(account), cluster.gateways[0]
    connection, holder = account.connect("d", "g0"), account.connect("d", "s0")
    query_rows(holder, "DO GET_LOCK('job', 0)")
    wait_until(lambda: is_read_confirmed_by(gateway, connection))
    firewall.drop_packets(["g0"], [standby])
    with ThreadPoolExecutor() as pool:
        result = pool.submit(query_value, connection, "SELECT GET_LOCK('job', 30)")
        wait_for_statement(account, "GET_LOCK")
        gateway.pause()
        query_rows(holder, "DO RELEASE_LOCK('job')")
        wait_until(lambda: "GET_LOCK" not in str(query_rows(holder, "SHOW FULL PROCESSLIST")))
        account.move_to("s1" if standby == "s2" else "s2")
        gateway.resume()
        assert result.result() == 1
    assert query_value(connection, "SELECT RELEASE_LOCK('job')") == 1


def check_history_has_no_stale_read(cluster, firewall, _):
    """Owner and gateway reach only each other during a takeover, with and without pauses."""
    def wait_for_increments(server):
        read_total = partial(query_value, statement="SELECT SUM(value) FROM shop.counters")
        with account.connect(server=server) as connection:
            total = read_total(connection)
            wait_until(lambda: read_total(connection) > total + 5)

    account, gateway = cluster.create_account(password=PASSWORD), cluster.gateways[0]
    with account.connect() as connection:
        create_schema(connection, 0)
    members = [*cluster.servers, gateway]
    addresses = {member.name: f"127.0.0.1:{member.sql_port}" for member in members}
    stop_event = threading.Event()
    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        stack.callback(stop_event.set)
        history = pool.submit(record_history, account.name, addresses, 0, stop_event)
        for pauses_owner, pauses_gateway in itertools.product([False, True], repeat=2):
            standby, owner = find_standby(account), cluster.get_server(account.get_owner())
            count = count_confirmations(gateway)
            wait_until(lambda: count_confirmations(gateway) > count + 10)
            paused_members = [owner] * pauses_owner + [gateway] * pauses_gateway
            for member in paused_members:
                member.pause()
            others = [server.name for server in cluster.servers if server is not owner]
            firewall.drop_packets([*others, "etcd0"], [owner.name, "g0"])
            wait_for_increments(standby)
            for member in paused_members:
                member.resume()
            time.sleep(0.5)
            firewall.heal_partitions()
            wait_for_increments("g0")
    state = read_account_state(cluster.directory, addresses["g0"], account.name)
    violations = find_violations(history.result(), state)
    assert not violations, violations[:3]


SCENARIOS = {
    scenario.__name__: scenario
    for scenario in [
        check_every_kind_of_gateway_confirms, check_replaced_owner_gives_no_stale_reply,
        check_reads_continue_without_a_link_to_the_standby,
        check_handover_confirms_an_earlier_reply, check_history_has_no_stale_read,
    ]
}


@pytest.mark.skipif(os.geteuid() != 0, reason="network faults require root")
@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario(tmp_path, name):
    subprocess.run(
        ["unshare", "--net", sys.executable, "-m", __name__, tmp_path / "cluster", name],
        cwd=Path(__file__).parents[1], check=True,
    )


if __name__ == "__main__":
    run_scenario(sys.argv[1], SCENARIOS[sys.argv[2]])
