"""Scripted partitions of real processes. Each scenario runs in a network namespace of its own."""

import os
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymysql
import pytest

from faults.partitions import Firewall, enable_private_loopback
from harness import Cluster, query_rows, query_value, wait_until
from harness.commands import make_command
from harness.shop import wait_for_standby


def start_member(member, firewall):
    command = make_command(
        "cluster", "start-server", member.name, "--data-dir", member.directory.parent)
    subprocess.run(command, group=firewall.group_ids[member.name], check=True)
    firewall.record_listening_ports(member.name, member.pid)


def check_relay(cluster, firewall, account, owner="s0"):
    """The link stays broken, so every statement after the cut needs the relay."""
    with account.connect("d", server="g0") as connection:
        query_rows(connection, "BEGIN")
        query_rows(connection, "INSERT INTO t VALUES (1)")
        firewall.drop_packets(["g0"], [owner])
        account.move_to(owner)
        query_rows(connection, "INSERT INTO t VALUES (2)")
        query_rows(connection, "COMMIT")
        assert len(query_value(connection, "SELECT REPEAT('x', 5000000)")) == 5_000_000
    with account.connect("d", server="g0") as connection:
        assert query_rows(connection, "SELECT id FROM t ORDER BY id") == [(1,), (2,)]


def check_relay_after_move(cluster, firewall, account):
    check_relay(cluster, firewall, account, owner="s2")


def check_locks_follow_the_path(cluster, firewall, account):
    """The session changes to a relay, and leaves it once the link works again."""
    def count_resumptions():
        return cluster.servers[0].read_metrics()["tenantdb_sessions_resumed_total"]

    with account.connect("d", server="g0") as connection:
        query_rows(connection, "DO GET_LOCK('job', 0)")
        firewall.drop_packets(["g0"], ["s0"])
        query_rows(connection, "INSERT INTO t VALUES (1)")
        resumption_count = count_resumptions()
        firewall.heal_partitions()
        wait_until(lambda: count_resumptions() > resumption_count, "the session has left its relay")
        cluster.get_server(account.get_status()["standby"]).terminate()
        assert query_value(connection, "SELECT RELEASE_LOCK('job')") == 1


def lock_through_relay(firewall, account, connection):
    """Returns the standby, which relays `connection`."""
    wait_for_standby(account)
    firewall.drop_packets(["g0"], ["s0"])
    query_rows(connection, "DO GET_LOCK('job', 0)")
    return account.cluster.get_server(account.get_status()["standby"])


def check_locks_survive_a_relay_stop(cluster, firewall, account):
    with account.connect("d", server="g0") as connection:
        relay = lock_through_relay(firewall, account, connection)
        time.sleep(3)  # The router's periodic lookups then slow down.
        for _ in range(6):
            relay.terminate()
            assert query_value(connection, "SELECT IS_USED_LOCK('job') = CONNECTION_ID()") == 1
            start_member(relay, firewall)
            relay = cluster.get_server("s1" if relay.name == "s2" else "s2")


def check_slow_reader_keeps_locks_after_a_reset(cluster, firewall, account):
    with account.connect("d", server="g0") as connection:
        port = lock_through_relay(firewall, account, connection).get_port("rpc.listen")
        query_rows(connection, "INSERT INTO t VALUES " + ", ".join(["(1)"] * 2000))
        cursor = connection.cursor(pymysql.cursors.SSCursor)
        cursor.execute("SELECT REPEAT('x', 20000) FROM t")
        time.sleep(0.5)  # Lets the socket buffers fill.
        sockets = subprocess.check_output(["ss", "-Htnp", f"dport = {port}"], text=True)
        for line in sockets.splitlines():
            if f"pid={cluster.gateways[0].pid}," in line:
                subprocess.run(["ss", "-HKtn", f"src {line.split()[3]} dport = {port}"], check=True)
        with account.connect("d", server="s0") as observer:
            assert query_value(observer, "SELECT GET_LOCK('job', 2)") == 0
        assert len(cursor.fetchall()) == 2000
        assert query_value(connection, "SELECT RELEASE_LOCK('job')") == 1


def check_locks_follow_a_move_over_a_broken_link(cluster, firewall, account):
    """The interrupted statement goes out with its resumption, and its reply is lost."""
    with account.connect("d", server="g0") as connection, ThreadPoolExecutor() as pool:
        for server in ["s2", "s0"]:
            account.move_to(server)
            query_rows(connection, "DO GET_LOCK('job', 0)")
        with account.connect("d", server="s1") as holder:
            query_rows(holder, "DO GET_LOCK('other', 0)")
            result = pool.submit(query_value, connection, "SELECT GET_LOCK('other', 4)")
            wait_until(
                lambda: query_rows(holder, "SHOW STATUS LIKE 'Innodb_row_lock_waits'")[0][1] != "0")
            firewall.drop_packets(["s2"], ["g0"])
            account.move_to("s2")
            assert result.result() == 0
        assert query_value(connection, "SELECT RELEASE_ALL_LOCKS()") == 2


def check_rebuild_with_partitioned_owner(cluster, firewall, account):
    """The owner commits alone, while the disk of its former standby still names the pair."""
    standby = cluster.get_server(account.get_status()["standby"])
    third_server = cluster.get_server("s2" if standby.name == "s1" else "s1")
    etcd = cluster.etcd_members[0]
    with account.connect("d", server="s0") as connection:
        third_server.kill()  # It would become the witness.
        standby.kill()
        query_rows(connection, "INSERT INTO t VALUES (1)")
        assert account.get_status()["commits_alone"]
        firewall.drop_packets(["s0"], ["s1", "s2", "etcd0"])
        etcd.kill()
        shutil.rmtree(etcd.directory / "data")
        start_member(etcd, firewall)
        standby.configure({"sql.routing_timeout": "2s"})
        start_member(standby, firewall)
        start_member(third_server, firewall)

        result = cluster.run("directory", "rebuild", "--wait", 6, check=False)
        assert result.returncode == 1 and account.name in result.stdout
        with pytest.raises(pymysql.OperationalError, match="1053"):
            account.connect("d", server=standby.name)
        query_rows(connection, "INSERT INTO t VALUES (2)")

        firewall.heal_partitions()
        wait_until(lambda: "a copy is set aside" in cluster.servers[0].read_log(), "s0 is back")
        query_rows(connection, "INSERT INTO t VALUES (3)")
        cluster.run("directory", "rebuild")
        account.move_to(standby.name)
        assert query_rows(connection, "SELECT id FROM t ORDER BY id") == [(1,), (2,), (3,)]


def check_move_after_healed_partition(cluster, firewall, account):
    """A session that waited on a connection from before the partition would lose its lock."""
    with ExitStack() as stack:
        connections = [stack.enter_context(account.connect("d", server="g0")) for _ in range(4)]
        firewall.drop_packets(["s1", "s2", "g0", "etcd0"], ["s0"])
        heal_time = time.monotonic() + 14  # TCP retransmits after 13 s, and then after 26 s.
        for index, connection in enumerate(connections):
            query_rows(connection, "INSERT INTO t VALUES (1)")
            query_rows(connection, f"DO GET_LOCK('job{index}', 0)")
        time.sleep(max(0, heal_time - time.monotonic()))
        firewall.heal_partitions()
        account.move_to("s0")
        for index, connection in enumerate(connections):
            assert query_value(connection, f"SELECT RELEASE_LOCK('job{index}')") == 1


def check_move_with_one_copy_and_isolated_gateway(cluster, firewall, account):
    """The new owner releases the silent gateway's locks. Only a session that lost one is told."""
    account.execute(
        "CREATE TABLE d.stock (id INT PRIMARY KEY, amount INT)",
        "INSERT INTO d.stock VALUES (1, 0), (2, 0)")
    uncontended, contended = (account.connect("d", server="g0") for _ in range(2))
    for row_id, connection in enumerate([uncontended, contended], 1):
        query_rows(connection, "BEGIN")
        query_rows(connection, f"UPDATE stock SET amount = amount + 1 WHERE id = {row_id}")
    firewall.drop_packets(["g0"], ["s0", "s1", "s2"])
    account.move_to("s1")
    with account.connect("d", server="s1") as competitor:
        query_rows(competitor, "UPDATE stock SET amount = amount + 10 WHERE id = 2")
        firewall.heal_partitions()
        query_rows(uncontended, "COMMIT")
        with pytest.raises(pymysql.OperationalError, match="1213"):
            query_rows(contended, "COMMIT")
        assert query_rows(competitor, "SELECT amount FROM stock ORDER BY id") == [(1,), (10,)]


SCENARIOS = {
    scenario.__name__: scenario
    for scenario in [
        check_relay, check_relay_after_move, check_locks_follow_the_path,
        check_locks_follow_a_move_over_a_broken_link, check_rebuild_with_partitioned_owner,
        check_move_after_healed_partition, check_move_with_one_copy_and_isolated_gateway,
        check_locks_survive_a_relay_stop, check_slow_reader_keeps_locks_after_a_reset,
    ]
}


def run_scenario(directory, scenario):
    enable_private_loopback()
    copies = 1 if scenario is check_move_with_one_copy_and_isolated_gateway else 2
    cluster = Cluster(Path(directory), copies=copies, gateway_count=1)
    members = [*cluster.etcd_members, *cluster.servers, *cluster.gateways]
    firewall = Firewall([member.name for member in members])
    try:
        for member in members:
            start_member(member, firewall)
        account = cluster.create_account(server="s0")
        account.execute("CREATE DATABASE d", "CREATE TABLE d.t (id INT)")
        scenario(cluster, firewall, account)
    finally:
        cluster.close()


@pytest.mark.skipif(os.geteuid() != 0, reason="network faults require root")
@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario(tmp_path, name):
    subprocess.run(
        ["unshare", "--net", sys.executable, "-m", __name__, tmp_path / "cluster", name],
        cwd=Path(__file__).parents[1], check=True,
    )


if __name__ == "__main__":
    run_scenario(sys.argv[1], SCENARIOS[sys.argv[2]])
