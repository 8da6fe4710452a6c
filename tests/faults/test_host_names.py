"""Servers that advertise host names. Each scenario has its own network and mount namespaces."""

import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from faults.partitions import enable_private_loopback, run_nft
from harness import Cluster, query_rows

HOST_NAME = "db.example.test"


def override_file(directory, name, text):
    (directory / name).write_text(text)
    subprocess.run(["mount", "--bind", directory / name, f"/etc/{name}"], check=True)


def check_commit(account):
    with account.connect(server="g0") as connection:
        query_rows(connection, "CREATE DATABASE d")
    assert account.get_status()["standby"] == "s1"


def check_unreachable_first_address(cluster):
    assert socket.getaddrinfo(HOST_NAME, 1)[0][0] == socket.AF_INET6
    run_nft("table ip6 faults { chain input { type filter hook input priority 0; drop; }; }\n")
    check_commit(cluster.create_account(server="s0"))


def check_silent_name_server(cluster):
    """Each lookup waits 3 s for the name server, and then finds the name in /etc/hosts."""
    account = cluster.create_account(server="s0")
    with socket.socket(type=socket.SOCK_DGRAM) as name_server:
        name_server.bind(("127.0.0.53", 53))
        check_commit(account)


SCENARIOS = {
    scenario.__name__: scenario
    for scenario in [check_unreachable_first_address, check_silent_name_server]
}


def run_scenario(directory, name):
    enable_private_loopback()
    override_file(directory, "hosts", f"::1 {HOST_NAME}\n127.0.0.1 {HOST_NAME} localhost\n")
    override_file(directory, "host.conf", "multi on\n")
    override_file(directory, "nsswitch.conf", "hosts: dns files\n")
    override_file(directory, "resolv.conf", "nameserver 127.0.0.53\noptions timeout:3 attempts:1\n")
    cluster = Cluster(directory / "cluster", server_count=2, gateway_count=1)
    try:
        for server in cluster.servers:
            server.configure({"rpc.advertise": f"{HOST_NAME}:{server.get_port('rpc.listen')}"})
        cluster.start()
        SCENARIOS[name](cluster)
    finally:
        cluster.close()


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces require root")
@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario(tmp_path, name):
    subprocess.run(
        ["unshare", "--net", "--mount", sys.executable, "-m", __name__, tmp_path, name],
        cwd=Path(__file__).parents[1], check=True,
    )


if __name__ == "__main__":
    run_scenario(Path(sys.argv[1]), sys.argv[2])
