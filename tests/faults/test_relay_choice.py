"""A gateway that is cut off from two of three servers reaches the owner through the third."""

import os
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from faults.partitions import Firewall, enable_private_loopback
from faults.test_broken_links import start_member
from harness import Cluster
from harness.shop import wait_for_standby
from harness.sql import get_error_number

# The long timeouts keep the standby on a loaded machine. Without one, the gateway tries any server.
SETTINGS = {"sql.routing_timeout": "4s", "replication.standby_timeout": "20s",
            "replication.lease_duration": "30s"}


def print_error_number(directory):
    enable_private_loopback()
    with closing(Cluster(directory, gateway_count=1, settings=SETTINGS)) as cluster:
        members = [*cluster.etcd_members, *cluster.servers, *cluster.gateways]
        firewall = Firewall([member.name for member in members])
        for member in members:
            start_member(member, firewall)
        account = cluster.create_account(server="s0")
        account.execute("CREATE DATABASE d", "CREATE TABLE d.t (id INT)")
        wait_for_standby(account)
        with account.connect("d", server="g0") as connection:
            firewall.drop_packets(["g0"], ["s0", account.get_status()["standby"]])
            error_number = get_error_number(connection, "INSERT INTO t VALUES (1)")
    print(error_number)


@pytest.mark.skipif(os.geteuid() != 0, reason="network faults require root")
def test_gateway_without_owner_and_standby_uses_the_third_server(tmp_path):
    output = subprocess.check_output(
        ["unshare", "--net", sys.executable, "-m", __name__, tmp_path / "cluster"],
        cwd=Path(__file__).parents[1], text=True)
    assert output.splitlines()[-1] == "None"


if __name__ == "__main__":
    print_error_number(Path(sys.argv[1]))
