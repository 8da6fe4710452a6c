"""Loads a whole fleet while accounts move all the time, and prints one JSON report.

Without --cluster it starts the servers on this machine. bench/README.md describes the report.
"""

import argparse
import collections
import itertools
import json
import random
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any, Callable, Iterable

from driver.admin_api import AdminApi
from driver.fleet_clients import Movers, Visitors
from driver.fleet_data import create_accounts
from driver.options import get_quantile
from harness import Cluster, wait_until
from harness.load import Group, create_dataset, list_account_names, make_group, run_load

Server = dict[str, Any]  # An element of the servers in `status --json`.
Metrics = dict[str, dict[str, float]]  # By address.
THREAD_COUNT = 16
VERIFIED_ACCOUNT_COUNT = 20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--cluster", type=Path, help="the operator's directory of a running cluster")
    add("--servers", type=int, default=10, help="local servers to start, at most 20")
    add("--directory", type=Path, default=Path("/var/tmp"), help="where local servers keep data")
    add("--server-names", nargs="+", help="use only these servers")
    add("--avoid-zones", nargs="+", default=[], help="clients connect to no server in these zones")
    add("--gateways", nargs="+", default=[], help="SQL addresses that replace those of the servers")
    add("--name", default="fleet", help="the prefix of the accounts' names")
    add("--accounts", type=int, default=100, help="accounts that get traffic and move")
    add("--idle-accounts", type=int, default=0, help="further accounts, a row in each database")
    add("--databases", type=int, default=10, help="databases in each account")
    add("--creation-threads", type=int, default=16, help="accounts that are created at a time")
    add("--rate", type=int, default=2000, help="commits per second in all; 0 is a closed loop")
    add("--visit-rate", type=float, default=20, help="connections per second to the idle accounts")
    add("--connections", type=int, default=500, help="client connections in all")
    add("--moves", type=int, default=8, help="moves that run at all times")
    add("--seconds", type=float, default=20, help="duration of the load; 0 only creates the data")
    add("--reuse", action="store_true", help="use the accounts that an earlier run created")
    add("--start-time", type=float, default=0, help="Unix time, to align several client machines")
    add("--samples", type=Path, help="a JSON file for each move and the latency histogram")
    return parser.parse_args()


def map_in_threads(function: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        return list(executor.map(function, items))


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


def list_increases(before: Metrics, after: Metrics, counter: str) -> list[float]:
    return [
        after[address][counter] - before[address][counter]
        for address in before if counter in before[address] and counter in after[address]
    ]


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


def count_etcd_requests(before: Metrics, after: Metrics) -> dict[str, float]:
    """Requests to the key-value service. Every member commits each write's proposal."""
    counters = {
        name for metrics in after.values() for name in metrics
        if name.startswith("grpc_server_started_total") and "etcdserverpb.KV" in name
    }
    writes = list_increases(before, after, "etcd_server_proposals_committed_total")
    return {
        "request_count": sum(sum(list_increases(before, after, name)) for name in counters),
        "write_count": max(writes, default=0),
    }


def list_idle_names(arguments: argparse.Namespace) -> list[str]:
    return [f"{arguments.name}-idle{index}" for index in range(arguments.idle_accounts)]


def measure_load(
    api: AdminApi, servers: list[Server], group: Group, arguments: argparse.Namespace
) -> Any:
    admin_addresses = [server["admin_address"] for server in servers]
    names = list_account_names(group)
    owners = dict(zip(names, map_in_threads(api.find_owner, names))) if arguments.moves else {}
    sql_addresses = dict(zip(names, itertools.cycle(group["addresses"])))
    idle_addresses = dict(zip(list_idle_names(arguments), itertools.cycle(group["addresses"])))
    time.sleep(max(0, arguments.start_time - time.time()))

    before = read_metrics(api, admin_addresses + api.etcd_addresses)
    movers = Movers(
        api, {server["name"] for server in servers}, owners, sql_addresses, arguments.moves
    )
    start_time = time.time()
    visitors = Visitors(idle_addresses, arguments.databases, arguments.visit_rate)
    with closing(movers), closing(visitors):
        report = run_load(group, duration=arguments.seconds, timeline_step=1)
        duration = time.time() - start_time
        move_count = len(movers.completed)
    clients = report["groups"][group["name"]]
    after = read_metrics(api, admin_addresses + api.etcd_addresses)
    if arguments.samples:
        arguments.samples.write_text(json.dumps({
            "start_time": start_time, "moves": movers.completed, "visit_ms": visitors.latencies_ms,
            "commit_ms": clients["latency_ms"], "timeline_ms": clients["timeline_ms"],
            "no_move_stall_ms": movers.control_stalls_ms,
        }))

    visitors.check_rows()
    wait_until(lambda: not api.run_command("status")["degraded_accounts"], "two copies", 300)
    sample = names[:1] + random.sample(names, min(len(names), VERIFIED_ACCOUNT_COUNT))
    map_in_threads(lambda name: api.run_command("verify", name), sample)
    return {
        "server_count": len(servers),
        "account_count": sum(server["owner_count"] for server in servers),
        "commits_per_second": round(clients["operations_per_second"]),
        "commit_ms": {key: round(clients["latency_ms"][key], 2) for key in ("p50", "p99", "max")},
        "visit_count": len(visitors.latencies_ms),
        "visit_ms": summarize_values(visitors.latencies_ms),
        "client_errors": collections.Counter(clients["errors"])
        + collections.Counter(movers.client_errors + visitors.client_errors),
        "move_count": len(movers.completed),
        "moves_per_hour": round(3600 * move_count / duration),
        "move_failures": collections.Counter(movers.failures),
        "stall_ms": summarize_values([move["stall_ms"] for move in movers.completed]),
        "no_move_stall_ms": summarize_values(movers.control_stalls_ms),
        "write_pause_ms": summarize_values([move["write_pause_ms"] for move in movers.completed]),
        "move_duration_ms": summarize_values([move["duration_ms"] for move in movers.completed]),
        "failover_count": sum(list_increases(before, after, "tenantdb_failovers_total")),
        "standby_removal_count": sum(
            list_increases(before, after, "tenantdb_standby_removals_total")
        ),
        "servers": summarize_processes(admin_addresses, before, after),
        "etcd": summarize_processes(api.etcd_addresses, before, after)
        | count_etcd_requests(before, after),
    }


def create_data(
    api: AdminApi, servers: list[Server], group: Group, arguments: argparse.Namespace
) -> Any:
    start_time = time.monotonic()
    errors = create_accounts(
        api, servers, list_idle_names(arguments), arguments.databases, arguments.creation_threads
    )
    if arguments.accounts:
        errors += create_accounts(
            api, servers, list_account_names(group), 0, arguments.creation_threads
        )
        create_dataset(group)
    return {
        "creation_seconds": round(time.monotonic() - start_time, 1),
        "creation_errors": collections.Counter(errors),
    }


def run_benchmark(api: AdminApi, arguments: argparse.Namespace) -> Any:
    servers = [
        server for server in api.run_command("status")["servers"] if server["state"] == "ready"
        and (not arguments.server_names or server["name"] in arguments.server_names)
    ]
    random.Random(arguments.name).shuffle(servers)
    entry_servers = [server for server in servers if server["zone"] not in arguments.avoid_zones]
    group = make_group(
        arguments.name, 0, account_count=arguments.accounts, database_count=arguments.databases,
        row_count=20, rate=arguments.rate, connection_count=arguments.connections,
        addresses=arguments.gateways or [
            (random.choice(entry_servers) if server["zone"] in arguments.avoid_zones else server)
            ["sql_address"] for server in servers
        ],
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
