"""Counts what moves, a drain and a planned stop cost etcd and the servers, and prints JSON.

It starts the servers on this machine. bench/README.md describes the report.
"""

import argparse
import collections
import json
import os
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any, Callable

from driver.admin_api import AdminApi
from driver.cpus import get_cpu_seconds
from driver.disk import preload_sync_counter, read_sync_count
from driver.fleet_clients import Movers, Visitors
from driver.fleet_data import create_accounts
from fleet import summarize_values
from harness import NO_ARCHIVE, Cluster, wait_until
from harness.delay_relay import delay_cluster_traffic
from harness.etcd_client import count_etcd_operations

Figures = dict[str, Any]
CREATION_THREAD_COUNT = 16
MOVABLE_ACCOUNT_COUNT = 20
SERVER_COUNTERS = {
    "failovers": "tenantdb_failovers_total", "standby_removals": "tenantdb_standby_removals_total",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("scenarios", nargs="+", choices=["moves", "drain", "stop"], help="they run in this order")
    add("--servers", type=int, default=12, help="local servers to start, at most 20")
    add("--sources", type=int, default=2, help="servers that are drained or stopped at once")
    add("--accounts", type=int, default=2000, help="accounts that each source owns")
    add("--other-accounts", type=int, default=200, help="accounts that each other server owns")
    add("--round-trip-ms", type=float, default=3, help="added between servers, and to etcd")
    add("--etcd-cpus", type=int, default=1, help="CPUs to which etcd is confined")
    add("--visit-rate", type=float, default=20, help="logins per second to the sources' accounts")
    add("--idle-seconds", type=float, default=70, help="pause before a drain or a stop")
    add("--move-seconds", type=float, default=10, help="duration of the scenario `moves`")
    add("--directory", type=Path, default=Path("/var/tmp"), help="where the servers keep data")
    return parser.parse_args()


class Benchmark:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        self._cluster = cluster
        self._arguments = arguments
        self._api = AdminApi(cluster.directory)
        self._servers = self._api.run_command("status")["servers"]
        self._sources = cluster.servers[:arguments.sources]
        self._others = cluster.servers[arguments.sources:]
        self._source_accounts: list[str] = []

    def create_data(self) -> None:
        for server in self._servers:
            is_source = self._cluster.get_server(server["name"]) in self._sources
            count = self._arguments.accounts if is_source else self._arguments.other_accounts
            names = [f"{server['name']}x{index}" for index in range(count)]
            create_accounts(self._api, [server], names, 1, CREATION_THREAD_COUNT)
            self._source_accounts += names if is_source else []
        wait_until(lambda: not self._api.run_command("status")["degraded_accounts"], "two copies")

    def _read_counters(self) -> "collections.Counter[str]":
        counter_directory = self._cluster.directory.parent
        counters = count_etcd_operations(self._cluster)
        counters["etcd_cpu_ms"] = round(1000 * get_cpu_seconds(self._cluster.etcd_members[0].pid))
        for server in filter(lambda server: server.is_running(), self._cluster.servers):
            group = "source" if server in self._sources else "other"
            counters[f"{group}_cpu_ms"] += round(1000 * get_cpu_seconds(server.pid))
            counters[f"{group}_syncs"] += read_sync_count(counter_directory, server.pid)
            metrics = server.read_metrics()
            counters.update({key: int(metrics[name]) for key, name in SERVER_COUNTERS.items()})
        return counters

    def _measure_action(self, action: Callable[[], Figures]) -> Figures:
        """Adds the duration and the counters' increases to the result of `action`."""
        before = self._read_counters()
        start_time = time.monotonic()
        figures = action()
        seconds = round(time.monotonic() - start_time, 2)
        after = self._read_counters()
        return {key: after[key] - before[key] for key in after} | {"seconds": seconds} | figures

    def _measure_departure(self, action: Callable[[Any], Any]) -> Figures:
        """Applies `action` to all sources at once, while clients log in to their accounts."""
        time.sleep(self._arguments.idle_seconds)
        names = random.sample(self._source_accounts, len(self._source_accounts))
        address = f"127.0.0.1:{self._cluster.gateways[0].sql_port}"

        def depart() -> Figures:
            with ThreadPoolExecutor(len(self._sources)) as executor:
                list(executor.map(action, self._sources))
            return {}

        visitors = Visitors(dict.fromkeys(names, address), 1, self._arguments.visit_rate)
        with closing(visitors):
            figures = self._measure_action(depart)
        visitors.check_rows()
        return figures | {
            "visit_ms": summarize_values(visitors.latencies_ms),
            "client_errors": collections.Counter(visitors.client_errors),
        }

    def measure_drain(self) -> Figures:
        copy_counts: list[int] = []
        figures = self._measure_departure(lambda server: copy_counts.append(
            self._api.run_command("drain", server.name)["copy_count"]))
        pauses = [
            server.read_metrics()["tenantdb_move_write_pause_max_seconds"]
            for server in self._sources
        ]
        return {"copy_count": sum(copy_counts), "max_pause_ms": round(1000 * max(pauses))} | figures

    def measure_stop(self) -> Figures:
        return self._measure_departure(lambda server: server.terminate())

    def measure_moves(self) -> Figures:
        """Moves accounts to random servers, one at a time, while a client writes to them."""
        names = self._source_accounts[:MOVABLE_ACCOUNT_COUNT]
        address = f"127.0.0.1:{self._cluster.gateways[0].sql_port}"
        owners = {name: self._api.find_owner(name) for name in names}
        destinations = {server.name for server in self._cluster.servers}

        def move_accounts() -> Figures:
            movers = Movers(self._api, destinations, owners, dict.fromkeys(names, address), 1)
            with closing(movers):
                time.sleep(self._arguments.move_seconds)
            return {
                "move_count": len(movers.completed),
                "errors": collections.Counter(movers.failures + movers.client_errors),
            } | {
                key: summarize_values([move[key] for move in movers.completed])
                for key in ("stall_ms", "write_pause_ms", "total_ms")
            }

        return self._measure_action(move_accounts)


def confine_process(pid: int, cpu_count: int) -> None:
    cpus = sorted(os.sched_getaffinity(0))[-cpu_count:]
    for thread in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(thread.name), cpus)


def main() -> None:
    arguments = parse_arguments()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        cluster = Cluster(directory / "cluster", server_count=arguments.servers, gateway_count=1,
                          settings=NO_ARCHIVE | {"threads": 1})
        stack.enter_context(closing(delay_cluster_traffic(cluster, arguments.round_trip_ms)))
        stack.enter_context(closing(cluster))
        with preload_sync_counter(directory):
            cluster.start()
        benchmark = Benchmark(cluster, arguments)
        benchmark.create_data()
        confine_process(cluster.etcd_members[0].pid, arguments.etcd_cpus)
        print(json.dumps({
            name: getattr(benchmark, f"measure_{name}")() for name in arguments.scenarios
        }))


if __name__ == "__main__":
    main()
