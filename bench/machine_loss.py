"""Counts what creation, idling and a lost machine cost etcd, times the clients, and prints JSON.

It starts the servers on this machine. bench/README.md describes the report.
"""

import argparse
import collections
import json
import os
import random
import tempfile
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any, Callable

import pymysql

from driver.admin_api import AdminApi
from driver.cpus import get_cpu_seconds
from driver.fleet_clients import connect_to_account, describe_error, measure_milliseconds
from driver.fleet_data import create_accounts
from fleet import summarize_values
from harness import NO_ARCHIVE, Cluster, query_rows, wait_until
from harness.delay_relay import delay_cluster_traffic
from harness.etcd_client import count_etcd_operations

Figures = dict[str, Any]
CREATION_THREADS_PER_SERVER = 2
WRITE_INTERVAL_SECONDS = 0.05
MAX_VISITOR_COUNT = 500
UPDATE = "UPDATE d0.t SET title = UUID()"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--servers", type=int, default=20, help="local servers to start, at most 20")
    add("--lost-servers", type=int, default=4, help="servers that are paused at once")
    add("--accounts", type=int, default=2000, help="accounts that each of those owns")
    add("--other-accounts", type=int, default=250, help="accounts that each other server owns")
    add("--round-trip-ms", type=float, default=1, help="added between servers, and to etcd")
    add("--etcd-cpus", type=int, default=1, help="CPUs to which etcd is confined")
    add("--writers", type=int, default=40, help="connected clients, each of another account")
    add("--login-rate", type=float, default=50, help="first logins per second")
    add("--idle-seconds", type=float, default=70, help="time without clients before the loss")
    add("--client-seconds", type=float, default=15, help="time with clients after the loss")
    add("--directory", type=Path, default=Path("/var/tmp"), help="where the servers keep data")
    return parser.parse_args()


class Benchmark:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        self._cluster = cluster
        self._arguments = arguments
        self._api = AdminApi(cluster.directory)
        self._lost_servers = cluster.servers[:arguments.lost_servers]
        self._other_servers = cluster.servers[arguments.lost_servers:]
        self._address = f"127.0.0.1:{cluster.gateways[0].sql_port}"
        self._names: list[str] = []
        self._stopped = threading.Event()

    def _measure_action(self, action: Callable[[], Figures]) -> Figures:
        """Adds the duration and the increases of etcd's counters to the result of `action`."""
        def read_counters() -> "collections.Counter[str]":
            counters = count_etcd_operations(self._cluster)
            cpu_seconds = get_cpu_seconds(self._cluster.etcd_members[0].pid)
            return counters + collections.Counter(etcd_cpu_ms=round(1000 * cpu_seconds))

        before = read_counters()
        start_time = time.monotonic()
        figures = action()
        seconds = round(time.monotonic() - start_time, 2)
        return dict(read_counters() - before) | {"seconds": seconds} | figures

    def _sum_metric(self, name: str) -> int:
        return int(sum(server.read_metrics()[name] for server in self._other_servers))

    def measure_creation(self) -> Figures:
        """As in a large fleet, few creations share a server, and so few share a request."""
        servers = self._api.run_command("status")["servers"]
        lost_names = {server.name for server in self._lost_servers}
        shared_count = min(self._arguments.accounts, self._arguments.other_accounts)

        def fill_server(server: Any, indexes: range, thread_count: int) -> list[str]:
            names = [f"{server['name']}x{index}" for index in indexes]
            self._names += names
            return create_accounts(self._api, [server], names, 1, thread_count)

        def fill_all_servers() -> Figures:
            with ThreadPoolExecutor(len(servers)) as executor:
                errors = executor.map(lambda server: fill_server(
                    server, range(shared_count), CREATION_THREADS_PER_SERVER), servers)
                return {"errors": collections.Counter(sum(errors, []))}

        figures = self._measure_action(fill_all_servers) | {"account_count": len(self._names)}
        for server in servers:
            is_lost = server["name"] in lost_names
            count = self._arguments.accounts if is_lost else self._arguments.other_accounts
            fill_server(server, range(shared_count, count), 32)
        return figures

    def measure_idling(self) -> Figures:
        def wait() -> Figures:
            time.sleep(self._arguments.idle_seconds / 2)
            return {}

        wait()
        return self._measure_action(wait)

    def _measure_writer(self, name: str) -> float:
        waits = [0.0]
        with connect_to_account(self._address, name) as connection:
            while not self._stopped.wait(WRITE_INTERVAL_SECONDS):
                waits.append(measure_milliseconds(lambda: query_rows(connection, UPDATE)))
        return max(waits)

    def _measure_visit(self, name: str) -> float:
        def visit_account() -> None:
            with connect_to_account(self._address, name) as connection:
                query_rows(connection, UPDATE)

        return measure_milliseconds(visit_account)

    def _run_clients_through_loss(self) -> Figures:
        names = random.sample(self._names, len(self._names))
        visits: list[Future[float]] = []
        rate = self._arguments.login_rate
        with ThreadPoolExecutor(self._arguments.writers + MAX_VISITOR_COUNT) as executor:
            writers = [executor.submit(self._measure_writer, names.pop())
                       for _ in range(self._arguments.writers)]
            time.sleep(1)
            for server in self._lost_servers:
                server.pause()
            start_time = time.monotonic()
            while len(visits) < rate * self._arguments.client_seconds:
                time.sleep(max(0, start_time + len(visits) / rate - time.monotonic()))
                visits.append(executor.submit(self._measure_visit, names.pop()))
            self._stopped.set()
        errors: collections.Counter[str] = collections.Counter()

        def summarize_waits(clients: "list[Future[float]]") -> dict[str, float]:
            waits = []
            for client in clients:
                try:
                    waits.append(client.result())
                except pymysql.Error as error:
                    errors[describe_error(error)] += 1
            return summarize_values(waits)

        return {"writer_stall_ms": summarize_waits(writers), "visit_ms": summarize_waits(visits),
                "client_errors": errors}

    def measure_loss(self) -> Figures:
        """Lasts until all accounts have two copies again."""
        def count_standbys() -> int:
            return self._sum_metric('tenantdb_copies{role="standby"}')

        def lose_servers() -> Figures:
            figures = self._run_clients_through_loss()
            wait_until(lambda: count_standbys() >= len(self._names), "two copies", 600)
            return figures | {
                "takeovers": self._sum_metric("tenantdb_failovers_total"),
                "standby_removals": self._sum_metric("tenantdb_standby_removals_total"),
            }

        try:
            return self._measure_action(lose_servers)
        finally:
            for server in self._lost_servers:
                server.kill()


def main() -> None:
    arguments = parse_arguments()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory)))
        cluster = Cluster(directory / "cluster", server_count=arguments.servers, gateway_count=1,
                          settings=NO_ARCHIVE | {"threads": 1})
        for server in cluster.servers[:arguments.lost_servers]:
            server.configure({"zone": "lost"})
        for server in cluster.servers[arguments.lost_servers:]:
            server.configure({"zone": server.name})
        stack.enter_context(closing(delay_cluster_traffic(cluster, arguments.round_trip_ms)))
        stack.enter_context(closing(cluster))
        cluster.start()
        cpus = sorted(os.sched_getaffinity(0))[-arguments.etcd_cpus:]
        for thread in Path(f"/proc/{cluster.etcd_members[0].pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), cpus)
        benchmark = Benchmark(cluster, arguments)
        print(json.dumps({
            name: getattr(benchmark, f"measure_{name}")() for name in ("creation", "idling", "loss")
        }))


if __name__ == "__main__":
    main()
