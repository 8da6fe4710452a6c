"""Benchmarks that run the same statements on each system in turn."""

import dataclasses
import random
import re
import subprocess
import time
from contextlib import ExitStack, closing
from functools import partial
from typing import Any, Callable

from driver.cpus import count_wake_ups, use_cpus
from driver.disk import evict_page_cache, get_table_mebibytes, preload_sync_delay
from driver.failures import get_resident_mebibytes
from driver.options import STANDARD_RATE, Figures, Options, Results
from driver.resources import sample_cpu_seconds
from driver.systems import System, TenantDb, TenantDbWithWitness, TunedPeer
from harness.load import PASSWORD, Group, make_group
from harness.sql import open_connection, query_rows, query_value

# Prepares a system's data and returns the function that measures one run.
Preparation = Callable[[Options, System], Callable[[], Figures]]

SETTLE_SECONDS = 3
SYSBENCH_TABLE_COUNT = 8
STANDARD_LOADS: dict[str, dict[str, Any]] = {
    "latency": {"rate": STANDARD_RATE},
    "pages": {"workload": "page", "connection_count": 64},
    "autocommit": {},
    "transactions": {"workload": "transaction"},
    "one-page": {"workload": "page", "connection_count": 1},
    "one-write": {"account_count": 1, "connection_count": 1},
    "one-transaction": {"workload": "transaction", "account_count": 1, "connection_count": 1},
}
# 51.2 million rows of about 110 bytes, and their index.
LARGE_DATASET = {
    "account_count": 32, "database_count": 1, "row_count": 400000, "connection_count": 256,
}
LARGE_DATASET_CACHE_BYTES = 256 << 20


def start_system(options: Options, name: str) -> System:
    environment = dataclasses.replace(
        options.environment, directory=options.environment.directory / name
    )
    if name == "tenantdb" and options.uses_witness:
        return TenantDbWithWitness(environment, options.use_gateway)
    if name == "tenantdb":
        return TenantDb(environment, options.copies, use_gateway=options.use_gateway)
    return TunedPeer(
        environment, options.copies, options.mysqld_path if name == "mysql" else "",
        use_thread_pool=name == "mariadb-thread-pool",
    )


def compare_systems(prepare: Preparation, options: Options) -> Results:
    sync_delay_trigger = options.environment.directory / "delay-syncs"
    with ExitStack() as stack:
        measurements = {}
        for name in options.systems:
            with preload_sync_delay(sync_delay_trigger, options.sync_delay_ms):
                system = stack.enter_context(closing(start_system(options, name)))
            measurements[name] = prepare(options, system)
        sync_delay_trigger.touch()
        results: Results = {name: [] for name in measurements}
        for _ in range(options.repeat_count):
            for name, measure in measurements.items():
                time.sleep(SETTLE_SECONDS)
                results[name].append(measure())
    return results


def make_load_group(options: Options, system: System, **fields: Any) -> Group:
    """`fields` override those of the standard server."""
    for key in fields.keys() & {"account_count", "connection_count", "rate"}:
        fields[key] = options.scale_count(fields[key])
    if options.connection_count and fields.get("connection_count") != 1:
        fields["connection_count"] = options.connection_count
    return options.make_standard_group(system.port, **fields)


def measure_load(options: Options, system: System, group: Group) -> Figures:
    pids = system.get_pids_by_role()
    start_counters = system.read_counters()
    start_wake_ups = {role: count_wake_ups(pid) for role, pid in pids.items()}
    with ExitStack() as stack:
        cpu_clocks = {
            role: stack.enter_context(sample_cpu_seconds([pid])) for role, pid in pids.items()
        }
        run = options.run_load(group, warmup=1, seed=random.getrandbits(63))
    report = run["groups"]["shop"]
    rate = report["operations_per_second"]
    start_time, end_time = run["window"]
    operation_count = rate * (end_time - start_time)
    cpu_times = {
        f"{role}_cpu_us": 1e6 * (clock(end_time) - clock(start_time)) / operation_count
        for role, clock in cpu_clocks.items()
    }
    return {
        "operations_per_second": rate,
        **{f"{key}_ms": report["latency_ms"][key] for key in ("p50", "p99", "p999", "max")},
        "steal_cpus": run["steal_cpus"],
        **cpu_times,
        "total_cpu_us": sum(cpu_times.values()),
        # Per operation, including the two scans that check the data.
        **{
            f"{role}_wake_ups":
                (count_wake_ups(pid) - start_wake_ups[role]) / (rate * (options.seconds + 1))
            for role, pid in pids.items()
        },
        **{name: value - start_counters[name] for name, value in system.read_counters().items()},
    }


def prepare_load(options: Options, system: System, **fields: Any) -> Callable[[], Figures]:
    group = make_load_group(options, system, **fields)
    options.prepare_groups(system, group)
    return partial(measure_load, options, system, group)


def measure_loads(options: Options, system: System, **dataset: Any) -> Figures:
    """Runs `options.rates`, then `options.loads`, on one dataset."""
    loads = {f"rate_{rate}": {"rate": rate} for rate in options.rates}
    loads |= {name: STANDARD_LOADS[name] for name in options.loads}
    figures: Figures = {}
    for name, fields in loads.items():
        run = measure_load(options, system, make_load_group(options, system, **(dataset | fields)))
        figures |= {f"{name}.{key}": value for key, value in run.items()}
    return figures


def prepare_standard_loads(options: Options, system: System) -> Callable[[], Figures]:
    options.prepare_groups(system, make_load_group(options, system))
    return partial(measure_loads, options, system)


def prepare_large_data(options: Options, system: System) -> Callable[[], Figures]:
    """Each system can cache only `options.environment.cache_bytes` of LARGE_DATASET."""
    options.prepare_groups(system, make_load_group(options, system, **LARGE_DATASET))

    def measure() -> Figures:
        with evict_page_cache(system.directory):
            figures = measure_loads(options, system, **LARGE_DATASET)
        return figures | {
            "resident_mib": get_resident_mebibytes(system.get_pid()),
            "table_mib": get_table_mebibytes(system.directory),
        }

    return measure


def prepare_sysbench(options: Options, system: System, test: str) -> Callable[[], Figures]:
    system.create_accounts(make_group("sysbench", system.port))
    connect = partial(open_connection, system.port, "sysbench0", PASSWORD)
    with connect() as connection:
        query_rows(connection, "CREATE DATABASE sysbench0_d0")
    row_count = options.scale_count(100000)
    command = [
        "sysbench", test, "--mysql-host=127.0.0.1", f"--mysql-port={system.port}",
        "--mysql-user=sysbench0", f"--mysql-password={PASSWORD}", "--mysql-db=sysbench0_d0",
        f"--tables={SYSBENCH_TABLE_COUNT}", f"--table-size={row_count}", "--percentile=99",
        f"--threads={options.connection_count or 64}", f"--time={round(options.seconds)}",
    ]
    subprocess.run([*command, "prepare"], check=True, stdout=subprocess.DEVNULL)

    def measure() -> Figures:
        with use_cpus(options.environment.cpu_plan.get_client_cpus()):
            output = subprocess.check_output([*command, "run"], text=True)
        with connect("sysbench0_d0") as connection:
            for number in range(1, SYSBENCH_TABLE_COUNT + 1):
                actual = query_value(connection, f"SELECT COUNT(*) FROM sbtest{number}")
                assert actual == row_count, f"sbtest{number}: rows={actual} expected={row_count}"
        return {
            "operations_per_second": float(re.findall(r"transactions:.*\((\S+)", output)[0]),
            "p99_ms": float(re.findall(r"99th percentile: *(\S+)", output)[0]),
        }

    return measure


PREPARATIONS: dict[str, Preparation] = {
    **{name: partial(prepare_load, **fields) for name, fields in STANDARD_LOADS.items()},
    "standard": prepare_standard_loads,
    "larger-than-memory": prepare_large_data,
    "small-accounts": partial(
        prepare_load, account_count=2500, database_count=1, connection_count=4096
    ),
    "hot-database": partial(
        prepare_load, account_count=1, database_count=1, row_count=25000, connection_count=256
    ),
    "hot-row": partial(
        prepare_load, account_count=1, database_count=1, workload="hot_row", connection_count=256
    ),
    "sysbench-read-write": partial(prepare_sysbench, test="oltp_read_write"),
    "sysbench-read-only": partial(prepare_sysbench, test="oltp_read_only"),
}
