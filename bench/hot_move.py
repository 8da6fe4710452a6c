"""Moves an account whose commits take most of its server's link to a server without a copy.

Run it as root, under `unshare --net`. It fails on a client's error or a lost update.
"""

import argparse
import json
import re
import statistics
import subprocess
import tempfile
import time
from contextlib import closing
from functools import partial
from pathlib import Path

from driver.cpus import CpuPlan
from driver.large_accounts import (
    Commits, count_role_changes, create_account, list_latencies_ms, update_row,
    wait_until_archived,
)
from driver.network import EmulatedNetwork
from driver.options import Figures
from driver.systems import Environment, TenantDb
from harness import Account
from harness.background import run_in_background

ROUND_TRIP_MS = 0.25
# Of a frame of 1,514 bytes, after the headers of Ethernet, IP and TCP.
PAYLOAD_SHARE = 1448 / 1514
WARM_UP_SECONDS = 2
# The default limit would keep the account below its share of a fast link.
SETTINGS = {"limits.large_commit_rate": "0"}
NEIGHBOUR_INTERVAL_SECONDS = 0.01
TRACED_FIELDS = ["duration_ms", "state", "bytes_copied", "lag_commits", "write_rate_limit"]


def run_move(account: Account, arguments: argparse.Namespace) -> Figures:
    cluster = account.cluster
    standby = cluster.run_json("account", "show", account.name, "--placement")["standby"]
    destination = "s2" if standby == "s1" else "s1"
    command = cluster.spawn("move", account.name, "--to", destination, "--json")
    start_time = time.monotonic()
    while time.monotonic() < start_time + arguments.timeout:
        try:
            status = json.loads(command.communicate(timeout=arguments.trace or 1)[0])
            assert status["state"] == "completed", status
            return {"completed": 1, "move_seconds": status["duration_ms"] / 1000,
                    "write_pause_ms": status["write_pause_ms"]}
        except subprocess.TimeoutExpired:
            if arguments.trace:
                for move in cluster.run_json("moves", "list")["moves"]:
                    print(*(f"{name}={move[name]}" for name in TRACED_FIELDS), flush=True)
    cluster.run("moves", "cancel", account.name)
    return {"completed": 0, "move_seconds": arguments.timeout}


def measure_move(system: TenantDb, arguments: argparse.Namespace) -> Figures:
    link_rate = arguments.link_megabits * 125_000
    # A commit has both images of the row.
    commit_rate = arguments.link_share * link_rate / (2 * arguments.row_bytes)
    count = arguments.connections
    account = create_account(
        system.cluster, "hot", "s0", [arguments.row_bytes] * count, arguments.megabytes)
    neighbour = create_account(system.cluster, "neighbour", "s0", [10])
    wait_until_archived(system.cluster)
    commits: Commits = []
    neighbour_commits: Commits = []
    with run_in_background(
        partial(update_row, neighbour, 0, 0, NEIGHBOUR_INTERVAL_SECONDS, neighbour_commits),
        *(partial(update_row, account, index, index / commit_rate, count / commit_rate, commits)
          for index in range(count)),
    ):
        time.sleep(WARM_UP_SECONDS)
        start_time = time.monotonic()
        figures = run_move(account, arguments)
        end_time = time.monotonic()
    log = "".join(server.read_log() for server in system.cluster.servers)
    for size in re.findall(r"copied a snapshot: account=hot bytes=(\d+)", log)[:1]:
        figures["snapshot_mb"] = int(size) / 1e6
        figures["least_seconds"] = int(size) / (PAYLOAD_SHARE * link_rate)
    latencies = list_latencies_ms(commits, start_time, end_time)
    earlier_count = len(list_latencies_ms(commits, start_time - 1, start_time))
    neighbour_latencies = list_latencies_ms(neighbour_commits, start_time, end_time)
    return figures | {
        "earlier_write_percent": 100 * earlier_count / commit_rate,
        "write_percent": 100 * len(latencies) / (end_time - start_time) / commit_rate,
        "longest_commit_ms": max(list_latencies_ms(commits, start_time, float("inf"))),
        "neighbour_p50_ms": statistics.median(neighbour_latencies),
        "neighbour_max_ms": max(neighbour_latencies),
        "role_change_count": count_role_changes(system.cluster),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--link-megabits", type=float, default=100, help="each server's rate")
    add("--link-share", type=float, default=0.72, help="of that rate, for the account's commits")
    add("--megabytes", type=int, default=100, help="the account's size")
    add("--row-bytes", type=int, default=100_000, help="of the rows that it updates")
    add("--connections", type=int, default=8, help="each updates a row of its own")
    add("--timeout", type=float, default=200, help="seconds after which the move is cancelled")
    add("--trace", type=float, default=0, help="seconds between reports of the move's status")
    add("--cpus", type=int, default=4, help="CPUs per server")
    add("--directory", type=Path, default=Path("/var/tmp"), help="where to keep the data")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory, closing(
        EmulatedNetwork(ROUND_TRIP_MS, arguments.link_megabits)
    ) as network, closing(TenantDb(
        Environment(Path(directory) / "data", CpuPlan(arguments.cpus), SETTINGS, network=network),
        copies=2, server_count=3,
    )) as system:
        network.add_local_port(system.port)
        figures = measure_move(system, arguments)
    print(*(f"{name}={value:.4g}" for name, value in figures.items()))


if __name__ == "__main__":
    main()
