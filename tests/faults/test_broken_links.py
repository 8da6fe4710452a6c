"""Scripted partitions of real processes. Each scenario runs in a network namespace of its own."""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymysql
import pytest

from faults.partitions import Firewall, enable_private_loopback
from harness import Cluster, query_rows, query_value, wait_until
from harness.commands import make_command


def start_member(member, firewall):
    command = make_command(
        "cluster", "start-server", member.name, "--data-dir", member.directory.parent)
    subprocess.run(command, group=firewall.group_ids[member.name], check=True)
    firewall.record_listening_ports(member.name, member.pid)


def begin_unreplayable_transaction(connection):
    query_rows(connection, "BEGIN")
    query_rows(connection, "INSERT INTO t VALUES (1)")
    query_rows(connection, f"DO '{'x' * (5 << 20)}'")


def check_relay(cluster, firewall, account, owner="s0"):
    """The link stays broken, so every statement after the cut needs the relay."""
    with account.connect("d", server="g0") as connection:
        begin_unreplayable_transaction(connection)
        firewall.drop_packets(["g0"], [owner])
        account.move_to(owner)
        query_rows(connection, "INSERT INTO t VALUES (2)")
        query_rows(connection, "COMMIT")
        assert len(query_value(connection, "SELECT REPEAT('x', 5000000)")) == 5_000_000
    with account.connect("d", server="g0") as connection:
        assert query_rows(connection, "SELECT id FROM t ORDER BY id") == [(1,), (2,)]


def check_relay_after_move(cluster, firewall, account):
    check_relay(cluster, firewall, account, owner="s2")


def check_statement_lost_before_new_owner(cluster, firewall, account):
    """The gateway sends the restarted statement on the broken link, before it finds a relay."""
    connection, holder = account.connect("d", server="g0"), account.connect("d", server="s1")
    query_rows(holder, "DO GET_LOCK('job', 0)")
    begin_unreplayable_transaction(connection)
    with ThreadPoolExecutor() as pool:
        insert = pool.submit(
            query_rows, connection, "INSERT INTO t VALUES (1 + GET_LOCK('job', 60))")
        wait_until(lambda: "GET_LOCK" in str(query_rows(holder, "SHOW PROCESSLIST")))
        firewall.drop_packets(["g0"], ["s2"])
        account.move_to("s2")
        holder.close()
        insert.result()
    connection.commit()
    assert account.execute("SELECT id FROM d.t ORDER BY id") == [(1,), (2,)]


def check_reply_lost_at_former_owner(cluster, firewall, account):
    """The carried transaction includes a statement whose reply only the former owner has."""
    connection = account.connect("d", server="g0")
    account.execute("CREATE TABLE d.u (id INT PRIMARY KEY)", "INSERT INTO d.u VALUES (1)")
    begin_unreplayable_transaction(connection)
    firewall.drop_packets(["s0"], ["g0"])
    with ThreadPoolExecutor() as pool:
        row_count = pool.submit(connection.cursor().execute, "DELETE FROM u")
        wait_until(lambda: not account.execute("SELECT id FROM d.u FOR UPDATE SKIP LOCKED"))
        account.move_to("s2")
        assert row_count.result() == 1
    connection.commit()
    assert account.execute("SELECT id FROM d.t UNION ALL SELECT id FROM d.u") == [(1,)]


def check_reply_lost_with_former_owner(cluster, firewall, account):
    """The carried transaction includes a statement that must run again, so it is replayed."""
    connection = account.connect("d", server="g0")
    account.execute("CREATE TABLE d.u (id INT PRIMARY KEY, n INT)", "INSERT INTO d.u VALUES (1, 0)")
    for statement in ["CREATE TEMPORARY TABLE m SELECT 1 AS n", "BEGIN", "INSERT t VALUES (1)"]:
        query_rows(connection, statement)
    firewall.drop_packets(["s0"], ["g0"])
    with ThreadPoolExecutor() as pool:
        update = pool.submit(query_rows, connection, "UPDATE u SET n = n + 1")
        wait_until(lambda: not account.execute("SELECT id FROM d.u FOR UPDATE SKIP LOCKED"))
        cluster.gateways[0].pause()
        account.move_to("s2")
        cluster.servers[0].kill()
        cluster.gateways[0].resume()
        update.result()
    connection.commit()
    assert query_rows(connection, "SELECT t.id, u.n, m.n FROM t, u, m") == [(1, 1, 1)]


def check_rebuild_with_partitioned_owner(cluster, firewall, account):
    """The owner commits alone, while the disk of its former standby still names the pair."""
    standby = cluster.get_server(account.get_status()["standby"])
    etcd = cluster.etcd_members[0]
    with account.connect("d", server="s0") as connection:
        standby.kill()
        query_rows(connection, "INSERT INTO t VALUES (1)")
        firewall.drop_packets(["s0"], ["s1", "s2", "etcd0"])
        etcd.kill()
        shutil.rmtree(etcd.directory / "data")
        start_member(etcd, firewall)
        standby.configure({"sql.routing_timeout": "2s"})
        start_member(standby, firewall)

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


# Each scenario has its number of copies.
SCENARIOS = {
    scenario.__name__: (scenario, copies) for scenario, copies in [
        (check_relay, 2), (check_relay_after_move, 2), (check_statement_lost_before_new_owner, 1),
        (check_reply_lost_at_former_owner, 1), (check_reply_lost_with_former_owner, 1),
        (check_rebuild_with_partitioned_owner, 2),
    ]
}


def run_scenario(directory, name):
    enable_private_loopback()
    scenario, copies = SCENARIOS[name]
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
    run_scenario(*sys.argv[1:])
