"""A dense server: its idle cost, a cron wave, a site's first page, and its restart."""

import dataclasses
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from driver.admin_api import AdminApi
from driver.comparisons import start_system
from driver.cpus import get_cpu_seconds
from driver.disk import preload_sync_counter, read_sync_count
from driver.failures import get_resident_mebibytes
from driver.options import Figures, Options, Results
from driver.resources import sample_cpu_seconds
from driver.systems import System, TenantDb, TunedPeer
from harness.cluster import Server
from harness.load import PASSWORD, Group, create_dataset, list_account_names, make_group
from harness.polling import wait_until
from harness.sql import open_connection, query_rows

ACCOUNT_COUNT = 2500
ROW_COUNT = 20
CLIENT_COUNT = 250
SAMPLED_ACCOUNT_COUNT = 200
SETTLE_SECONDS = 5
IDLE_SECONDS = 10


def create_accounts(system: TenantDb, group: Group, server_index: int) -> None:
    api = AdminApi(system.cluster.directory)
    address = f"127.0.0.1:{system.cluster.servers[server_index].get_port('admin.listen')}"

    def create_account(name: str) -> None:
        api.call_operation(address, "account/create", account=name, password=PASSWORD)

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(create_account, list_account_names(group)))


def prepare_accounts(system: System, group: Group) -> None:
    """A second tenantdb server owns as many accounts, whose standbys are on the first."""
    if isinstance(system, TenantDb):
        for index, server in enumerate(system.cluster.servers):
            owned = group if index == 0 else make_group(
                "other", server.sql_port, account_count=group["account_count"])
            create_accounts(system, owned, index)
    else:
        system.create_accounts(group)
    create_dataset(group)
    if isinstance(system, TunedPeer):
        system.wait_for_replica()


def start_server(options: Options, system: TenantDb, index: int) -> float:
    """Returns the milliseconds until the server is ready."""
    start_time = time.monotonic()
    with options.environment.use_server_host(index):
        system.cluster.servers[index].start()
    return 1000 * (time.monotonic() - start_time)


def restart_servers(options: Options, system: TenantDb) -> float:
    """Keeps the owners where they are, and returns the seconds that the orderly stop took."""
    cluster = system.cluster
    owner_counts = list_owner_counts(system)
    cluster.etcd_members[0].kill()  # Prevents takeovers.
    with ThreadPoolExecutor() as executor:
        start_time = time.monotonic()
        list(executor.map(Server.terminate, cluster.servers))
        stop_seconds = time.monotonic() - start_time
        cluster.etcd_members[0].start()
        list(executor.map(partial(start_server, options, system), range(len(cluster.servers))))
    wait_until(lambda: not cluster.run_json("status")["degraded_accounts"], "all have a standby")
    assert list_owner_counts(system) == owner_counts, f"owners have moved: expected={owner_counts}"
    return stop_seconds


def list_owner_counts(system: TenantDb) -> list[int]:
    return [server["owner_count"] for server in system.cluster.run_json("status")["servers"]]


def measure_idle_server(options: Options, system: TenantDb) -> Figures:
    stop_seconds = restart_servers(options, system)
    time.sleep(SETTLE_SECONDS)
    start_cpu_seconds = get_cpu_seconds(system.get_pid())
    time.sleep(IDLE_SECONDS)
    return {
        "stop_seconds": stop_seconds,
        "idle_cpu_percent":
            100 * (get_cpu_seconds(system.get_pid()) - start_cpu_seconds) / IDLE_SECONDS,
        "idle_mib": get_resident_mebibytes(system.get_pid()),
    }


def count_syncs(system: System, counter_directory: Path) -> Figures:
    counts: Figures = {
        f"{role}_syncs": read_sync_count(counter_directory, pid)
        for role, pid in zip(["server", "standby"], system.list_pids())
    }
    if isinstance(system, TenantDb):
        metrics = system.cluster.servers[0].read_metrics()
        counts["server_syncs_besides_wal"] = (
            counts["server_syncs"] - metrics["tenantdb_wal_syncs_total"])
    return counts


def measure_waves(
    options: Options, system: System, group: Group, counter_directory: Path
) -> Figures:
    """Syncs and CPU time are the means over whole intervals, so they include the checkpoints."""
    start_counts = count_syncs(system, counter_directory)
    pids = system.list_pids()
    with sample_cpu_seconds(pids[:1]) as server_cpu, sample_cpu_seconds(pids[1:]) as standby_cpu:
        report = options.run_load(
            group | {"workload": "cron", "wave_interval": options.wave_seconds},
            duration=options.wave_count * options.wave_seconds,
        )
    start, end = report["window"]
    totals = {
        name: count - start_counts[name]
        for name, count in count_syncs(system, counter_directory).items()
    } | {
        "server_cpu_seconds": server_cpu(end) - server_cpu(start),
        "standby_cpu_seconds": standby_cpu(end) - standby_cpu(start),
    }
    latencies = report["groups"][group["name"]]["latency_ms"]
    return {f"wave_{name}": total / options.wave_count for name, total in totals.items()} | {
        "wave_p50_ms": latencies["p50"], "wave_p99_ms": latencies["p99"],
        "after_waves_mib": get_resident_mebibytes(pids[0]), "steal_cpus": report["steal_cpus"],
    }


def measure_first_pages(system: System, names: list[str]) -> float:
    """Returns the median milliseconds of a page with a login and ten reads, on each account."""
    durations = []
    for name in names:
        start_time = time.monotonic()
        with open_connection(system.port, name, PASSWORD, f"{name}_d0") as connection:
            for row_id in range(1, 11):
                rows = query_rows(connection, f"SELECT id FROM t{row_id % 4} WHERE id = {row_id}")
                assert list(rows) == [(row_id,)], f"wrong answer: account={name} rows={rows}"
        durations.append(1000 * (time.monotonic() - start_time))
    return statistics.median(durations)


def measure_crash(options: Options, system: TenantDb, group: Group, names: list[str]) -> Figures:
    """Kills the first server while its WAL holds a commit of each account."""
    options.run_load(group | {"workload": "cron", "wave_interval": 2}, duration=2, warmup=0)
    system.cluster.servers[0].kill()
    return {
        "restart_ms": start_server(options, system, 0),
        "page_after_restart_p50_ms": measure_first_pages(system, names),
    }


def measure_system(options: Options, name: str) -> Figures:
    counter_directory = options.environment.directory.parent
    with preload_sync_counter(counter_directory), closing(start_system(options, name)) as system:
        group = make_group(
            "site", system.port, account_count=options.scale_count(ACCOUNT_COUNT),
            row_count=ROW_COUNT, connection_count=options.connection_count or CLIENT_COUNT,
        )
        names = list_account_names(group)
        names = names[::max(1, len(names) // SAMPLED_ACCOUNT_COUNT)]
        prepare_accounts(system, group)
        figures: Figures = {}
        if isinstance(system, TenantDb):
            figures |= measure_idle_server(options, system)
            figures["closed_page_p50_ms"] = measure_first_pages(system, names)
        figures |= measure_waves(options, system, group, counter_directory)
        time.sleep(options.idle_seconds)
        figures["idle_page_p50_ms"] = measure_first_pages(system, names)
        if isinstance(system, TenantDb):
            figures |= measure_crash(options, system, group, names)
        return figures


def measure_density(options: Options) -> Results:
    environment = dataclasses.replace(
        options.environment, settings={"handover_timeout": "0s"} | options.environment.settings)
    options = dataclasses.replace(options, environment=environment, use_gateway=False)
    results: Results = {name: [] for name in options.systems}
    for _ in range(options.repeat_count):
        for name, runs in results.items():
            runs.append(measure_system(options, name))
    return results
