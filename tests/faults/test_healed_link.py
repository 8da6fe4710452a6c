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


def measure_stall(connection, firewall, cut_seconds):
    def insert_row():
        start_time = time.monotonic()
        query_rows(connection, "INSERT INTO t VALUES ()")
        return time.monotonic() - start_time

    insert_row()
    with ThreadPoolExecutor(1) as executor:
        firewall.drop_packets(["g0"], ["s0"])
        stall = executor.submit(insert_row)
        time.sleep(cut_seconds)
        firewall.heal_partitions()
        return stall.result()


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
            for cut_seconds in CUT_SECONDS:
                time.sleep(1.5)  # The session returns from a relay to the direct link.
                stalls.append(measure_stall(connection, firewall, cut_seconds))
    print(*stalls)


@pytest.mark.skipif(os.geteuid() != 0, reason="network faults require root")
# Not strict: the link must return within about 0.3 s after a retransmission.
@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="journal/bugs/healed_gateway_link_stalls_for_three_seconds.md")
def test_session_does_not_wait_for_the_next_retransmission(tmp_path):
    output = subprocess.check_output(
        ["unshare", "--net", sys.executable, "-m", __name__, tmp_path / "cluster"],
        cwd=Path(__file__).parents[1], text=True)
    assert max(map(float, output.splitlines()[-1].split())) < MAX_STALL_SECONDS


if __name__ == "__main__":
    print_stalls(Path(sys.argv[1]))
