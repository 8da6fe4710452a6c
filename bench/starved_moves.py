"""Moves large accounts at once, while the source's or the destination's host loses CPU time.

The host's server and its outgoing packets stop together at random times, as under a hypervisor's
steal. Run it as root, under `unshare --net`. It fails on a client's error or a lost update.
"""

import argparse
import json
import os
import random
import signal
import statistics
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from driver.cpus import CpuPlan
from driver.large_accounts import (
    Commits, count_role_changes, create_account, list_latencies_ms, update_row,
    wait_until_archived,
)
from driver.network import EmulatedNetwork
from driver.options import Figures, get_quantile
from driver.systems import Environment, TenantDb
from harness import Account, Cluster
from harness.background import run_in_background

UPDATE_INTERVAL_SECONDS = 0.01


def stop_periodically(pids: list[int], mean_seconds: float, stop_event: threading.Event) -> None:
    """Stops the processes for half of the time. Each period lasts up to twice `mean_seconds`."""
    generator = random.Random(1)
    while pids and not stop_event.is_set():
        for signal_number in [signal.SIGSTOP, signal.SIGCONT]:
            for pid in pids:
                os.kill(pid, signal_number)
            time.sleep(generator.uniform(0, 2 * mean_seconds))


def move_accounts(cluster: Cluster, accounts: list[Account], destination: str) -> Figures:
    start_time = time.monotonic()
    commands = [cluster.spawn("move", account.name, "--to", destination, "--json")
                for account in accounts]
    moves = [json.loads(command.communicate()[0]) for command in commands]
    seconds = time.monotonic() - start_time
    completed_moves = [move for move in moves if move["state"] == "completed"]
    return {
        "seconds": seconds,
        "mb_per_second": sum(move["bytes_copied"] for move in completed_moves) / 1e6 / seconds,
        "failed_count": len(moves) - len(completed_moves),
    }


def measure_moves(cluster: Cluster, network: EmulatedNetwork, accounts: list[Account],
                  neighbours: list[Account], starved: str, burst_seconds: float) -> Figures:
    """The accounts alternate between s0 and s2."""
    source = accounts[0].get_owner()
    destination = "s2" if source == "s0" else "s0"
    name = {"source": source, "destination": destination}.get(starved)
    pids = [] if not name else [
        cluster.get_server(name).pid, network.delay_processes[int(name[1:])].pid]
    commits: Commits = []
    with run_in_background(
        partial(stop_periodically, pids, burst_seconds),
        *(partial(update_row, account, 0, 0, UPDATE_INTERVAL_SECONDS, commits)
          for account in accounts + neighbours),
    ):
        time.sleep(1)
        start_time = time.monotonic()
        figures = move_accounts(cluster, accounts, destination)
    latencies = list_latencies_ms(commits, start_time, time.monotonic())
    return figures | {
        "commit_p50_ms": statistics.median(latencies),
        "commit_p99_ms": get_quantile(latencies, 0.99),
        "role_change_count": count_role_changes(cluster),
    }


def run_benchmark(cluster: Cluster, network: EmulatedNetwork,
                  arguments: argparse.Namespace) -> None:
    cluster.run("drain", "s2")  # All standbys are then on s1.
    with ThreadPoolExecutor(4) as executor:
        accounts = list(executor.map(
            lambda index: create_account(cluster, f"shop{index}", "s0", [100], arguments.megabytes),
            range(arguments.accounts)))
    neighbours = [create_account(cluster, "neighbour0", "s0", [100])]
    cluster.run("drain", "s2", "--cancel")
    neighbours.append(create_account(cluster, "neighbour2", "s2", [100]))
    wait_until_archived(cluster)
    for starved in arguments.starved:
        figures = measure_moves(
            cluster, network, accounts, neighbours, starved, arguments.burst_ms / 1000)
        print(f"starved={starved}", *(f"{name}={value:.4g}" for name, value in figures.items()),
              flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    hosts = ["none", "source", "destination"]
    add("--starved", nargs="+", choices=hosts, default=hosts, help="one round of moves for each")
    add("--burst-ms", type=float, default=15, help="the mean duration of a stop")
    add("--accounts", type=int, default=4, help="they move at once, to one server")
    add("--megabytes", type=int, default=100, help="each account's size")
    add("--link-megabits", type=float, default=1000, help="each server's rate")
    add("--round-trip-ms", type=float, default=3, help="between all hosts")
    add("--mtu", type=int, default=1500, help="the largest packet")
    add("--cpus", type=int, default=4, help="CPUs per server")
    add("--directory", type=Path, default=Path("/var/tmp"), help="where to keep the data")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory, closing(
        EmulatedNetwork(arguments.round_trip_ms, arguments.link_megabits, arguments.mtu)
    ) as network, closing(TenantDb(
        Environment(Path(directory) / "data", CpuPlan(arguments.cpus), {}, network=network),
        copies=2, server_count=3,
    )) as system:
        for server in system.cluster.servers:
            network.add_local_port(server.sql_port)
        run_benchmark(system.cluster, network, arguments)


if __name__ == "__main__":
    main()
