"""Restarts a loaded fleet in turn, or lets it balance itself under changing hot accounts."""

import argparse
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any, Iterator

from harness import Cluster, wait_until
from harness.commands import make_command
from harness.load import (
    PASSWORD, Group, create_accounts, create_dataset, list_account_names, make_group, run_load)

SERVER_COUNT = 12
GATEWAY_COUNT = 3
ACCOUNTS_PER_SERVER = 8
RELIEF_TIMEOUT_SECONDS = 120
RELIEVED_RATIO = 1.5


def make_gateway_group(cluster: Cluster, name: str, **fields: Any) -> Group:
    addresses = [f"127.0.0.1:{gateway.sql_port}" for gateway in cluster.gateways]
    return make_group(name, 0, **fields) | {"addresses": addresses, "retries": False}


def spread_group(cluster: Cluster, group: Group) -> Group:
    for index, name in enumerate(list_account_names(group)):
        cluster.create_account(name, f"s{index % SERVER_COUNT}", PASSWORD)
    create_dataset(group)
    return group


@contextmanager
def keep_loaded(cluster: Cluster, *groups: Group) -> Iterator[None]:
    """Prints what the clients saw. A wrong answer or a lost write raises an exception."""
    marker = cluster.directory / "stop-load"
    marker.unlink(missing_ok=True)
    with ThreadPoolExecutor(1) as executor:
        report = executor.submit(
            run_load, *groups, duration=1, thread_count=2, event_count=1,
            event_commands=[f"until test -e {marker}; do sleep 0.1; done"])
        try:
            yield
        finally:
            marker.touch()
        for name, group in report.result()["groups"].items():
            print(f"  {name}: operations_per_second={group['operations_per_second']:.0f} "
                  f"longest_wait_ms={group['event_stalls_ms'][0]:.0f} errors={group['errors']}")


def get_copies(cluster: Cluster) -> dict[str, list[str]]:
    return {row["name"]: row["copies"] for row in cluster.run_json("account", "list")["accounts"]}


def list_copy_directories(cluster: Cluster) -> set[Path]:
    """A copy that is made anew has another name. A small standby may have no directory yet."""
    return {path for server in cluster.servers
            for path in (server.data_directory / "accounts").iterdir()}


def restart_fleet(cluster: Cluster, options: argparse.Namespace) -> None:
    groups = [
        spread_group(cluster, make_gateway_group(
            cluster, "shop", account_count=SERVER_COUNT * ACCOUNTS_PER_SERVER, rate=1000,
            connection_count=192, workload="transaction", archive_bytes=1_000_000)),
        spread_group(cluster, make_gateway_group(
            cluster, "blog", account_count=SERVER_COUNT, rate=200, connection_count=24,
            workload="page")),
    ]
    copies, directories = get_copies(cluster), list_copy_directories(cluster)
    with ExitStack() as successors, keep_loaded(cluster, *groups):
        time.sleep(3)
        for server in cluster.servers:
            start_time = time.monotonic()
            cluster.run("cordon", server.name)
            server.terminate()
            time.sleep(options.down_seconds)
            server.start()
            [result] = cluster.run_json("uncordon", server.name)["servers"]
            print(f"  {result} seconds={time.monotonic() - start_time:.1f}", flush=True)
        for gateway in cluster.gateways:
            with open(gateway.log_path, "a") as log:
                process = successors.enter_context(subprocess.Popen(make_command(
                    "gateway", "--config", gateway.configuration_path, "--replace"), stderr=log))
            successors.callback(process.kill)
            wait_until(lambda: not gateway.is_running(), "the old gateway has exited")
    changed_count = sum(copies[name] != servers for name, servers in get_copies(cluster).items())
    print(f"  accounts_placed_differently={changed_count} "
          f"replaced_copy_count={len(directories - list_copy_directories(cluster))}")


def measure_peak_ratio(cluster: Cluster) -> float:
    """Returns the busiest server's CPU time as a multiple of the mean."""
    loads = {server.name: 0.0 for server in cluster.servers}
    for account in cluster.run_json("top", "--limit", 1000)["accounts"]:
        loads[account["server"]] += account["cpu_percent"]
    return max(loads.values()) / statistics.mean(loads.values())


def count_balancing_moves(cluster: Cluster) -> int:
    entries = cluster.run_json("audit", "list")["entries"]
    return sum(entry["operator"] == "balancer" for entry in entries)


def balance_fleet(cluster: Cluster, options: argparse.Namespace) -> None:
    """Each group has Zipf traffic. All accounts of a hot group begin on one server."""
    traffic = {"workload": "transaction", "database_count": 1}
    background = [
        make_gateway_group(cluster, f"site{index}x", account_count=ACCOUNTS_PER_SERVER,
                           connection_count=16, rate=options.rate, **traffic)
        for index in range(SERVER_COUNT)]
    hot_groups = [
        make_gateway_group(cluster, f"hot{index}x", account_count=ACCOUNTS_PER_SERVER,
                           connection_count=32, rate=2 * options.rate, **traffic)
        for index in range(3)]
    for index, group in [*enumerate(background), *zip((1, 5, 9), hot_groups)]:
        create_accounts(cluster, group, f"s{index}")
    create_dataset(*background, *hot_groups)
    for group in hot_groups:
        with keep_loaded(cluster, *background, group):
            time.sleep(10)
            start_time, move_count = time.monotonic(), count_balancing_moves(cluster)
            initial_ratio = measure_peak_ratio(cluster)
            cluster.run("rebalance", "--auto", "on")
            while (ratio := measure_peak_ratio(cluster)) > RELIEVED_RATIO and (
                    time.monotonic() < start_time + RELIEF_TIMEOUT_SECONDS):
                time.sleep(1)
            print(f"{group['name']}: initial_ratio={initial_ratio:.2f} final_ratio={ratio:.2f} "
                  f"seconds={time.monotonic() - start_time:.0f} "
                  f"move_count={count_balancing_moves(cluster) - move_count}", flush=True)
            if group is hot_groups[-1]:
                time.sleep(max(0, start_time + RELIEF_TIMEOUT_SECONDS - time.monotonic()))
                move_count = count_balancing_moves(cluster)
                time.sleep(options.steady_seconds)
                print(f"steady: ratio={measure_peak_ratio(cluster):.2f} "
                      f"move_count={count_balancing_moves(cluster) - move_count}")
    print(cluster.run("audit", "list", "--limit", 12).stdout)


def main() -> None:
    cases = {"restart": restart_fleet, "balance": balance_fleet}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    parser.add_argument("--directory", default="/var/tmp")
    parser.add_argument("--down-seconds", type=float, default=15)
    parser.add_argument("--steady-seconds", type=float, default=600)
    parser.add_argument("--rate", type=float, default=400, help="Transactions/s for each server")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory, closing(Cluster(
        Path(directory) / "cluster", SERVER_COUNT, gateway_count=GATEWAY_COUNT, etcd_member_count=3
    )) as cluster:
        cluster.start()
        cases[options.case](cluster, options)


if __name__ == "__main__":
    main()
