"""A session continues promptly when the link from its gateway to the owner returns."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from faults.partitions import Firewall, enable_private_loopback
from faults.test_broken_links import start_member
from harness import Cluster, query_rows

# Each ends just after TCP's third retransmission. The fourth follows after about 3 s.
CUT_SECONDS = [1.5, 1.55, 1.6, 1.65]
MAX_STALL_SECONDS = 2.5
# By then the gateway has chosen a relay, and the session has not left for it.
SHORT_CUT_SECONDS = 1.2
STATEMENT_BYTES = 4000


def list_blocked_ports():
    """Returns the local ports of the connections that hold an unacknowledged statement."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return [int(row[1].split(":")[1], 16) for row in rows
            if int(row[4].split(":")[0], 16) >= STATEMENT_BYTES]


def measure_stall(connection, firewall, cut_seconds):
    def insert_row():
        start_time = time.monotonic()
        query_rows(connection, f"INSERT INTO t VALUES (LENGTH('{'x' * STATEMENT_BYTES}'))")
        return time.monotonic() - start_time

    insert_row()
    with ThreadPoolExecutor(1) as executor:
        firewall.drop_packets(["g0"], ["s0"])
        stall = executor.submit(insert_row)
        time.sleep(cut_seconds)
        # The session's connection then misses its retransmissions, whatever their timing.
        ports = list_blocked_ports() if cut_seconds == SHORT_CUT_SECONDS else []
        firewall.heal_partitions()
        for port in ports:
            firewall.drop_connection_packets(port)
        seconds = stall.result()
        firewall.heal_partitions()
        return seconds


def print_stalls(directory):
    enable_private_loopback()
    with closing(Cluster(directory, server_count=2, gateway_count=1)) as cluster:
        members = [*cluster.etcd_members, *cluster.servers, *cluster.gateways]
        firewall = Firewall([member.name for member in members])
        for member in members:
            start_member(member, firewall)
        account = cluster.create_account(server="s0")
        account.execute("CREATE DATABASE d", "CREATE TABLE d.t (id INT)")
        with account.connect("d", server="g0") as connection:
            stalls = []
            for cut_seconds in CUT_SECONDS + 3 * [SHORT_CUT_SECONDS]:
                time.sleep(1.5)  # The session returns from a relay to the direct link.
                stalls.append(measure_stall(connection, firewall, cut_seconds))
    print(*stalls)


@pytest.mark.skipif(os.geteuid() != 0, reason="network faults require root")
def test_session_does_not_wait_for_the_next_retransmission(tmp_path):
    output = subprocess.check_output(
        ["unshare", "--net", sys.executable, "-m", __name__, tmp_path / "cluster"],
        cwd=Path(__file__).parents[1], text=True)
    assert max(map(float, output.splitlines()[-1].split())) < MAX_STALL_SECONDS


if __name__ == "__main__":
    print_stalls(Path(sys.argv[1]))
