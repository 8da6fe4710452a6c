"""A gateway that cannot reach an account's owner."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from faults.partitions import Firewall, enable_private_loopback
from harness import Cluster, query_rows, query_value
from harness.commands import make_command


def run_scenario(directory: Path, moves_account: bool) -> None:
    """The link stays broken, so every statement after the cut needs the relay."""
    enable_private_loopback()
    cluster = Cluster(directory, gateway_count=1)
    members = [*cluster.servers, *cluster.gateways]
    firewall = Firewall([member.name for member in members])
    try:
        cluster.etcd_members[0].start()
        for member in members:
            command = make_command("cluster", "start-server", member.name, "--data-dir", directory)
            subprocess.run(command, group=firewall.group_ids[member.name], check=True)
            firewall.record_listening_ports(member.name, member.pid)
        account = cluster.create_account(server="s0")
        account.execute("CREATE DATABASE d", "CREATE TABLE d.t (id INT)")
        with account.connect("d", server="g0") as connection:
            query_rows(connection, "BEGIN")
            query_rows(connection, "INSERT INTO t VALUES (1)")
            firewall.drop_packets(["g0"], ["s2" if moves_account else "s0"])
            if moves_account:
                account.move_to("s2")
            query_rows(connection, "INSERT INTO t VALUES (2)")
            query_rows(connection, "COMMIT")
            assert len(query_value(connection, "SELECT REPEAT('x', 5000000)")) == 5_000_000
        with account.connect("d", server="g0") as connection:
            assert query_rows(connection, "SELECT id FROM t ORDER BY id") == [(1,), (2,)]
    finally:
        cluster.close()


@pytest.mark.skipif(os.geteuid() != 0, reason="network faults require root")
@pytest.mark.parametrize("case", ["move", "resident"])
def test_sessions_reach_the_owner_through_another_server(tmp_path, case):
    subprocess.run(
        ["unshare", "--net", sys.executable, "-m", "faults.test_relay", tmp_path / "cluster", case],
        cwd=Path(__file__).parents[1], check=True,
    )


if __name__ == "__main__":
    run_scenario(Path(sys.argv[1]), sys.argv[2] == "move")
