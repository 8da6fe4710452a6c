"""The standard server's commits and moves beside accounts that take all the resources they can."""

import random
import statistics
import time
from contextlib import ExitStack, closing
from dataclasses import replace

from driver.abuses import Workload, connect_account, create_tables, make_workloads, run_workloads
from driver.cpus import use_cpus
from driver.options import STANDARD_RATE, Figures, Options
from driver.systems import TenantDb
from harness.isolation import read_memory_status
from harness.load import Group, list_account_names, make_group

CONNECTION_COUNT = 32
READER_COUNT = 900
ACCOUNT_COUNT = 10
ARCHIVE_BYTES = 300_000_000
MOVE_COUNT = 4
SETTINGS = {"limits.server_memory": "4GiB"}


def time_moves(system: TenantDb) -> list[float]:
    """Moves an account from s0 and back, each time to a server that has no copy of it."""
    durations = []
    for index in range(MOVE_COUNT):
        standby = system.cluster.run_json("account", "show", "mover0", "--placement")["standby"]
        destination = "s0" if index % 2 else "s1" if standby == "s2" else "s2"
        move = system.cluster.run_json("move", "mover0", "--to", destination)
        durations.append(float(move["duration_ms"]))
    return durations


def measure_case(
    options: Options, system: TenantDb, neighbours: Group, clients: list[tuple[str, Workload]],
    *abusive_groups: Group,
) -> Figures:
    server = system.cluster.servers[0]
    metrics_before = server.read_metrics()
    with ExitStack() as stack:
        start_time = time.monotonic()
        with use_cpus(options.environment.cpu_plan.get_client_cpus()):
            outcomes = stack.enter_context(run_workloads(system.port, clients))
        report = options.run_load(neighbours, *abusive_groups, seed=random.getrandbits(63))
        move_durations = time_moves(system)
    metrics = {name: value - metrics_before[name] for name, value in server.read_metrics().items()}
    return {
        "p99_ms": report["groups"]["shop"]["latency_ms"]["p99"],
        "move_ms": statistics.mean(move_durations),
        "statements_per_second": outcomes.count(True) / (time.monotonic() - start_time) + sum(
            report["groups"][group["name"]]["operations_per_second"] for group in abusive_groups),
        "refusal_count": outcomes.count(False),
        "long_iteration_count": metrics["tenantdb_long_loop_iterations_total"],
    }


def measure_abusive_tenant(options: Options) -> Figures:
    """Runs the neighbours alone, beside each workload, and beside ten accounts that mix them."""
    environment = replace(options.environment, settings=SETTINGS | options.environment.settings)
    with closing(TenantDb(environment, options.copies, 3, options.use_gateway)) as system:
        neighbours = options.make_standard_group(
            system.port, rate=options.scale_count(STANDARD_RATE)
        )
        mixers = make_group("mixer", system.port, account_count=ACCOUNT_COUNT)
        reader = make_group(
            "abuser", system.port, archive_bytes=options.scale_count(ARCHIVE_BYTES),
            workload="point_read", connection_count=options.scale_count(READER_COUNT))
        options.prepare_groups(
            system, neighbours, mixers, reader,
            make_group("mover", system.port,
                       archive_bytes=options.scale_count(options.mover_megabytes * 1_000_000)),
        )
        for name in ["abuser0", *list_account_names(mixers)]:
            with connect_account(system.port, name) as connection:
                create_tables(connection)

        workloads = make_workloads()
        cases = {
            name: [("abuser0", workload)] * options.scale_count(CONNECTION_COUNT)
            for name, workload in workloads.items()
        }
        cases["ten_accounts"] = [
            (account_name, workloads[name]) for account_name in list_account_names(mixers)
            for name in ["expensive_rows", "wide_results", "slow_readers", "large_texts"]
        ] * options.scale_count(2)

        options.run_load(neighbours)  # Fills the caches and flushes the loaded data.
        time_moves(system)
        alone = measure_case(options, system, neighbours, [])
        figures = {"alone.p99_ms": alone["p99_ms"], "alone.move_ms": alone["move_ms"]}
        cases["short_statements"] = []
        for name, clients in cases.items():
            groups = [] if clients else [reader]
            case = measure_case(options, system, neighbours, clients, *groups)
            case["p99_ratio"] = case.pop("p99_ms") / alone["p99_ms"]
            case["move_ratio"] = case.pop("move_ms") / alone["move_ms"]
            figures |= {f"{name}.{figure}": value for figure, value in case.items()}
        cluster = system.cluster
        return figures | {
            "standby_removal_count": sum(
                server.read_metrics()["tenantdb_standby_removals_total"]
                for server in cluster.servers
            ),
            "peak_memory_mebibytes": max(
                read_memory_status(member, "VmHWM") >> 20
                for member in [*cluster.servers, *cluster.gateways]
            ),
        }
