"""Loads a whole fleet while accounts move all the time, and prints one JSON report.

Without --cluster it starts the servers on this machine. bench/README.md describes the report.
"""

import argparse
import collections
import json
import multiprocessing
import os
import random
import re
import statistics
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Any, Callable, Iterable

import pymysql

from driver.admin_api import AdminApi, AdminError
from driver.options import get_quantile
from harness import Cluster, CommandError, wait_until
from harness.load import PASSWORD, Group, create_dataset, list_account_names, make_group, run_load

Server = dict[str, Any]  # An element of the servers in `status --json`.
Metrics = dict[str, dict[str, float]]  # By address.
THREADS_PER_PROCESS = 16
VERIFIED_ACCOUNT_COUNT = 20
MOVE_TIMEOUT_MS = 20_000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--cluster", type=Path, help="the operator's directory of a running cluster")
    add("--servers", type=int, default=10, help="local servers to start, at most 20")
    add("--directory", type=Path, default=Path("/var/tmp"), help="where local servers keep data")
    add("--addresses", nargs="+", help="MySQL addresses for the load; by default all servers'")
    add("--name", default="fleet", help="the prefix of the accounts' names")
    add("--accounts", type=int, default=100, help="accounts that get traffic and move")
    add("--idle-accounts", type=int, default=0, help="further accounts, a row in each database")
    add("--databases", type=int, default=10, help="databases in each account")
    add("--rate", type=int, default=2000, help="commits per second in all")
    add("--connections", type=int, default=500, help="client connections in all")
    add("--moves", type=int, default=8, help="moves that run at all times")
    add("--seconds", type=float, default=20, help="duration of the load; 0 only creates the data")
    add("--reuse", action="store_true", help="use the accounts that an earlier run created")
    return parser.parse_args()


def map_in_threads(function: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    with ThreadPoolExecutor(THREADS_PER_PROCESS) as executor:
        return list(executor.map(function, items))


def create_accounts(
    cluster_directory: Path, placements: list[tuple[str, Server]], database_count: int
) -> None:
    api = AdminApi(cluster_directory)
    script = "".join(
        f"CREATE DATABASE d{index}; CREATE TABLE d{index}.t (id INT PRIMARY KEY, title TEXT);"
        f" INSERT INTO d{index}.t VALUES (1, 'Hello');"
        for index in range(database_count)
    )

    def create_account(placement: tuple[str, Server]) -> None:
        name, server = placement
        api.call_operation(
            server["admin_address"], "account/create", account=name, password=PASSWORD
        )
        if script:
            host, _, port = server["sql_address"].rpartition(":")
            with pymysql.connect(
                host=host, port=int(port), user=name, password=PASSWORD, autocommit=True,
                client_flag=pymysql.constants.CLIENT.MULTI_STATEMENTS,
            ) as connection, connection.cursor() as cursor:
                cursor.execute(script)
                while cursor.nextset():
                    pass

    map_in_threads(create_account, placements)


def spread_accounts(
    api: AdminApi, servers: list[Server], names: list[str], database_count: int
) -> None:
    """Creates account `i` on server `i` modulo the count, with one process for each CPU."""
    placements = [(name, servers[index % len(servers)]) for index, name in enumerate(names)]
    random.shuffle(placements)
    process_count = min(8, len(os.sched_getaffinity(0)))
    with multiprocessing.Pool(process_count) as pool:
        pool.starmap(create_accounts, [
            (api.cluster_directory, placements[index::process_count], database_count)
            for index in range(process_count)
        ])


class Movers:
    """Threads that each move accounts of their own to random servers, one after another."""

    def __init__(self, api: AdminApi, servers: list[Server], names: list[str], count: int) -> None:
        self._api = api
        self._addresses = {server["name"]: server["admin_address"] for server in servers}
        accounts = api.run_command("account", "list")["accounts"]
        self._owners = {account["name"]: account["server"] for account in accounts}
        self.account_count = len(accounts)
        self._stopped = threading.Event()
        self.completed: list[Any] = []
        self.failures: list[str] = []
        self._threads = [
            threading.Thread(target=self._move_repeatedly, args=(names[index::count],))
            for index in range(count)
        ]
        for thread in self._threads:
            thread.start()

    def close(self) -> None:
        self._stopped.set()
        for thread in self._threads:
            thread.join()

    def _move_repeatedly(self, names: list[str]) -> None:
        while not self._stopped.is_set():
            name = random.choice(names)
            try:
                self._move_account(name)
            except AdminError as error:
                self.failures.append(re.sub(r"=\S+", "=*", str(error)))
                with suppress(CommandError):  # The next failure asks again.
                    placement = self._api.run_command("account", "show", name, "--placement")
                    self._owners[name] = placement["server"]

    def _move_account(self, name: str) -> None:
        source = self._owners[name]
        destination = random.choice([server for server in self._addresses if server != source])
        address = self._addresses[source]
        move = self._api.call_operation(
            address, "move/start", account=name, destination=destination
        )
        while not move["has_ended"]:
            # A move to a server that has just died would wait for a minute.
            is_stuck = move["duration_ms"] > MOVE_TIMEOUT_MS
            move = self._api.call_operation(
                address, "move/cancel" if is_stuck else "move/wait", account=name
            )
        if move["state"] != "completed":
            raise AdminError(f"{move['state']}: {move['detail']}")
        self._owners[name] = destination
        self.completed.append(move)


def summarize_values(values: list[float]) -> dict[str, float]:
    if not values:
        return {}
    summary = {"p50": statistics.median(values), "p99": get_quantile(values, 0.99)}
    return {name: round(value, 2) for name, value in (summary | {"max": max(values)}).items()}


def read_metrics(api: AdminApi, addresses: list[str]) -> Metrics:
    def read_with_time(address: str) -> dict[str, float]:
        metrics = api.read_metrics(address)
        return metrics and metrics | {"time": time.monotonic()}

    return dict(zip(addresses, map_in_threads(read_with_time, addresses)))


def summarize_processes(addresses: list[str], before: Metrics, after: Metrics) -> Any:
    pairs = [(before[name], after[name]) for name in addresses if before[name] and after[name]]
    cpu = "process_cpu_seconds_total"
    return {
        "cpu_percent": summarize_values([
            100 * (end[cpu] - start[cpu]) / (end["time"] - start["time"]) for start, end in pairs
        ]),
        "memory_mib": summarize_values(
            [end["process_resident_memory_bytes"] / 2**20 for _, end in pairs]
        ),
        "descriptors": summarize_values([end["process_open_fds"] for _, end in pairs]),
    }


def measure_load(
    api: AdminApi, servers: list[Server], group: Group, arguments: argparse.Namespace
) -> Any:
    admin_addresses = [server["admin_address"] for server in servers]
    names = list_account_names(group)
    before = read_metrics(api, admin_addresses + api.etcd_addresses)
    with closing(Movers(api, servers, names, arguments.moves)) as movers:
        start_time = time.monotonic()
        clients = run_load(group, duration=arguments.seconds)["groups"][group["name"]]
    duration = time.monotonic() - start_time
    after = read_metrics(api, admin_addresses + api.etcd_addresses)

    wait_until(lambda: not api.run_command("status")["degraded_accounts"], "two copies", 300)
    sample = names[:1] + random.sample(names, min(len(names), VERIFIED_ACCOUNT_COUNT))
    map_in_threads(lambda name: api.run_command("verify", name), sample)
    return {
        "server_count": len(servers),
        "account_count": movers.account_count,
        "commits_per_second": round(clients["operations_per_second"]),
        "commit_ms": {key: round(clients["latency_ms"][key], 2) for key in ("p50", "p99", "max")},
        "client_errors": clients["errors"],
        "move_count": len(movers.completed),
        "moves_per_hour": round(3600 * len(movers.completed) / duration),
        "move_failures": collections.Counter(movers.failures),
        "write_pause_ms": summarize_values([move["write_pause_ms"] for move in movers.completed]),
        "move_duration_ms": summarize_values([move["duration_ms"] for move in movers.completed]),
        "failover_count": sum(
            metrics.get("tenantdb_failovers_total", 0) * sign
            for address in admin_addresses if after[address]
            for metrics, sign in ((after[address], 1), (before[address], -1))
        ),
        "servers": summarize_processes(admin_addresses, before, after),
        "etcd": summarize_processes(api.etcd_addresses, before, after),
    }


def create_data(
    api: AdminApi, servers: list[Server], group: Group, arguments: argparse.Namespace
) -> Any:
    start_time = time.monotonic()
    idle_names = [f"{arguments.name}-idle{index}" for index in range(arguments.idle_accounts)]
    spread_accounts(api, servers, idle_names, arguments.databases)
    if arguments.accounts:
        spread_accounts(api, servers, list_account_names(group), 0)
        create_dataset(group)
    return {"creation_seconds": round(time.monotonic() - start_time, 1)}


def run_benchmark(api: AdminApi, arguments: argparse.Namespace) -> Any:
    servers = [
        server for server in api.run_command("status")["servers"] if server["state"] == "ready"
    ]
    random.Random(arguments.name).shuffle(servers)
    group = make_group(
        arguments.name, 0, account_count=arguments.accounts, database_count=arguments.databases,
        row_count=20, rate=arguments.rate, connection_count=arguments.connections,
        addresses=arguments.addresses or [server["sql_address"] for server in servers],
    )
    report = {} if arguments.reuse else create_data(api, servers, group, arguments)
    return report | (measure_load(api, servers, group, arguments) if arguments.seconds else {})


def main() -> None:
    arguments = parse_arguments()
    with ExitStack() as stack:
        if not arguments.cluster:
            directory = stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory))
            cluster = stack.enter_context(closing(
                Cluster(Path(directory), server_count=arguments.servers, settings={"threads": 1})
            ))
            cluster.start()
            arguments.cluster = cluster.directory
        print(json.dumps(run_benchmark(AdminApi(arguments.cluster), arguments)))


if __name__ == "__main__":
    main()
