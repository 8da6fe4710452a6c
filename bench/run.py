"""Runs benchmarks and prints each figure's median and range. See bench/README.md."""

import argparse
import json
import os
import signal
import statistics
import sys
import tempfile
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from typing import Callable

from driver.abusive_tenant import measure_abusive_tenant
from driver.archive import measure_archive
from driver.bulk_load import measure_bulk_load
from driver.comparisons import (
    LARGE_DATASET_CACHE_BYTES, PREPARATIONS, STANDARD_LOADS, compare_systems,
)
from driver.cpus import ALL_CPUS, CpuPlan
from driver.dense_failover import measure_dense_failover
from driver.density import measure_density
from driver.failover import measure_failover
from driver.failures import measure_idle_cost, measure_restart
from driver.heavy_account import CASES, measure_heavy_account
from driver.moves import MOVER_RATE, measure_concurrent_moves, measure_drain, measure_moves
from driver.network import EmulatedNetwork
from driver.options import Figures, Options, Results
from driver.overload import measure_overload
from driver.power_loss import measure_power_loss
from driver.redundancy import PAUSE_CYCLES, measure_repair, measure_slow_standby
from driver.replays import measure_replays
from driver.remote_moves import measure_remote_drain, measure_remote_moves
from driver.stability import measure_stability
from driver.systems import Environment
from driver.tail_replay import measure_tail_replay
from harness.commands import get_build_directory

# Each run of these starts from a new cluster.
CLUSTER_BENCHMARKS: dict[str, Callable[[Options], Figures]] = {
    "move": measure_moves,
    "concurrent-moves": measure_concurrent_moves,
    "drain": measure_drain,
    "tail-replay": measure_tail_replay,
    "bulk-load": measure_bulk_load,
    "restart": measure_restart,
    "failover-kill": partial(measure_failover, kind="kill"),
    "failover-pause": partial(measure_failover, kind="pause"),
    "failover-partition": partial(measure_failover, kind="partition"),
    "dense-kill": partial(measure_dense_failover, kind="kill"),
    "dense-pause": partial(measure_dense_failover, kind="pause"),
    "dense-kill-contended": partial(measure_dense_failover, kind="kill", has_contention=True),
    **{f"standby-{kind}": partial(measure_slow_standby, kind=kind)
       for kind in ["syncs", *PAUSE_CYCLES]},
    "repair": measure_repair,
    "overload": measure_overload,
    "power-loss": measure_power_loss,
    "saturation": partial(measure_stability, drops_packets=False),
    "packet-loss": partial(measure_stability, drops_packets=True),
    "replay-kill": partial(measure_replays, is_paused=False),
    "replay-pause": partial(measure_replays, is_paused=True),
    "idle": measure_idle_cost,
    "abusive-tenant": measure_abusive_tenant,
}
REAL_ROUND_TRIP_MS = 0.25
# These run each system themselves.
SYSTEM_BENCHMARKS: dict[str, Callable[[Options], Results]] = {
    "heavy-account": measure_heavy_account,
    "density": measure_density,
    "archive": measure_archive,
    "archive-dense": partial(
        measure_archive, account_count=2500, database_count=1, connection_count=2500),
}
REMOTE_BENCHMARKS = {"move": measure_remote_moves, "drain": measure_remote_drain}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("benchmarks", nargs="+", choices=[*PREPARATIONS, *CLUSTER_BENCHMARKS, *SYSTEM_BENCHMARKS])
    add("--systems", nargs="+", choices=["tenantdb", "mariadb", "mariadb-thread-pool"],
        default=["tenantdb", "mariadb"], help="the systems to compare")
    add("--mysqld", default="", metavar="PATH", help="also compare with this MySQL server")
    add("--loads", nargs="*", choices=STANDARD_LOADS, default=list(STANDARD_LOADS),
        help="the loads of `standard` and `larger-than-memory`")
    add("--heavy-loads", nargs="+", choices=CASES, default=CASES,
        help="the loads of `heavy-account`")
    add("--heavy-scale", type=float, default=1, help="factor for the sizes of those loads")
    add("--rates", nargs="+", type=int, default=[], help="further open-loop loads, in commits/s")
    add("--sync-delay-ms", type=float, default=0, help="added to every sync in comparisons")
    add("--round-trip-ms", type=float, default=0,
        help="added between servers and to etcd, or with --real-network between all hosts")
    add("--real-network", action="store_true",
        help="separate hosts with limited links, and a gateway on the clients' host")
    add("--link-megabits", type=float, default=1000, help="each server's rate on that network")
    add("--gateway-cpus", choices=["own", "server", "client"],
        help="whose CPUs a gateway uses; by default the clients' on that network, else its own")
    add("--tenantdb", type=Path, metavar="PATH", help="run this server program, such as an old one")
    add("--copies", type=int, choices=[1, 2, 3], default=2, help="all but one are standbys")
    add("--witness", action="store_true", help="in `standard`, kill the standby before the load")
    add("--gateway", action="store_true", help="connect to tenantdb through a separate gateway")
    add("--cpus", type=int, default=max(1, min(8, len(ALL_CPUS) // 2)), help="CPUs per server")
    add("--busy-processes", type=int, default=0, metavar="N",
        help="CPU-bound processes that compete for each server's CPUs during a load")
    add("--repeats", type=int, default=3, help="runs per system")
    add("--seconds", type=float, default=30, help="duration of each run")
    add("--scale", type=float, default=1, help="factor for account counts, sizes and rates")
    add("--connections", type=int, default=0, help="0 selects the benchmark's own count")
    add("--moves", type=int, default=200, help="moves per run")
    add("--waves", type=int, default=10, help="cron waves per run of `density`")
    add("--wave-seconds", type=float, default=60, help="the time between those waves")
    add("--idle-seconds", type=float, default=60, help="the pause before its first pages")
    add("--faults", type=int, default=5, help="failures per run")
    add("--idle-accounts", type=int, default=2250, help="of the failing server in `dense-*`")
    add("--think-seconds", type=float, default=0, help="pause in the mover's transactions")
    add("--mover-megabytes", type=int, default=300, help="size of the moving account")
    add("--mover-workload", choices=["transaction", "autocommit"], default="transaction",
        help="the moving account's writes")
    add("--mover-rate", type=int, default=MOVER_RATE, help="its rate; 0 selects a closed loop")
    add("--history-ratio", type=float, default=1, help="its change logs relative to its tables")
    add("--working-set-megabytes", type=int, default=0, help="its rows that get point reads")
    add("--cold", action="store_true", help="keep its table files out of the page cache")
    add("--settle-seconds", type=float, default=1, help="from a move to the window without one")
    add("--active-databases", type=int, default=1, help="the mover's databases with traffic")
    add("--set", action="append", default=[], metavar="NAME=JSON", help="a tenantdb setting")
    add("--directory", type=Path, default=Path("/var/tmp"), help="where to keep the data")
    add("--cluster", type=Path, help="run `move` or `drain` once on this running, empty cluster")
    add("--report", default="", metavar="PATH", help="save the full report of the last move run")
    add("--breakdown", default="", metavar="PATH",
        help="append each `move` run's phases and CPU shares, for bench/time_table.py")
    add("--json", action="store_true", help="print every run's figures as JSON")
    arguments = parser.parse_args()
    if arguments.mysqld and arguments.copies != 1:
        parser.error(f"--mysqld requires --copies 1: copies={arguments.copies}")
    uses_relay = arguments.round_trip_ms and not arguments.real_network
    if uses_relay and not set(arguments.benchmarks) <= set(CLUSTER_BENCHMARKS):
        parser.error(f"--round-trip-ms delays only tenantdb: benchmarks={arguments.benchmarks}")
    if arguments.cluster and arguments.benchmarks not in [[name] for name in REMOTE_BENCHMARKS]:
        parser.error(f"--cluster takes `move` or `drain`: benchmarks={arguments.benchmarks}")
    if (arguments.copies == 3 or arguments.witness) and arguments.systems != ["tenantdb"]:
        parser.error(f"3 copies or a witness need --systems tenantdb: systems={arguments.systems}")
    if "density" in arguments.benchmarks and arguments.copies != 2:
        parser.error(f"`density` requires --copies 2: copies={arguments.copies}")
    if arguments.mysqld:
        arguments.systems.append("mysql")
    return arguments


def run_benchmark(name: str, options: Options, cluster_directory: Path | None) -> Results:
    if cluster_directory:
        return {"tenantdb": [REMOTE_BENCHMARKS[name](options, cluster_directory)]}
    if name in SYSTEM_BENCHMARKS:
        return SYSTEM_BENCHMARKS[name](options)
    if name in PREPARATIONS:
        return compare_systems(PREPARATIONS[name], options)
    return {"tenantdb": [CLUSTER_BENCHMARKS[name](options) for _ in range(options.repeat_count)]}


def format_number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def print_results(benchmark: str, results: Results) -> None:
    for system, runs in results.items():
        for figure in runs[0]:
            values = [run[figure] for run in runs]
            spread = f" ({format_number(min(values))}-{format_number(max(values))})"
            print(
                f"{benchmark} {system} {figure} {format_number(statistics.median(values))}"
                + (spread if len(runs) > 1 else "")
            )


def select_server_program(program: Path, directory: Path) -> None:
    """Makes `directory` the build directory, with `program` beside this build's load generator."""
    for path in get_build_directory().resolve().glob("*tenantdb-*"):
        (directory / path.name).symlink_to(path)
    (directory / "tenantdb").symlink_to(program.resolve(strict=True))
    os.environ["TENANTDB_BUILD"] = str(directory)


def run_benchmarks(arguments: argparse.Namespace, network: EmulatedNetwork | None) -> None:
    settings = {
        name: json.loads(value) for name, value in (entry.split("=", 1) for entry in arguments.set)
    }
    for benchmark in arguments.benchmarks:
        with tempfile.TemporaryDirectory(prefix="tenantdb-", dir=arguments.directory) as directory:
            environment = Environment(
                Path(directory) / "data", CpuPlan(arguments.cpus), settings,
                LARGE_DATASET_CACHE_BYTES if benchmark == "larger-than-memory" else 0,
                0 if network else arguments.round_trip_ms, network,
                arguments.gateway_cpus or ("client" if network else "own"),
            )
            results = run_benchmark(benchmark, Options(
                environment=environment, systems=arguments.systems, copies=arguments.copies,
                uses_witness=arguments.witness,
                use_gateway=arguments.gateway or arguments.real_network,
                repeat_count=arguments.repeats, seconds=arguments.seconds, scale=arguments.scale,
                connection_count=arguments.connections, move_count=arguments.moves,
                fault_count=arguments.faults, idle_account_count=arguments.idle_accounts,
                think_seconds=arguments.think_seconds, mover_megabytes=arguments.mover_megabytes,
                mover_workload=arguments.mover_workload, mover_rate=arguments.mover_rate,
                history_ratio=arguments.history_ratio, is_cold=arguments.cold,
                working_set_megabytes=arguments.working_set_megabytes,
                settle_seconds=arguments.settle_seconds,
                active_database_count=arguments.active_databases,
                report_path=arguments.report, breakdown_path=arguments.breakdown,
                loads=arguments.loads, rates=arguments.rates,
                heavy_loads=arguments.heavy_loads, heavy_scale=arguments.heavy_scale,
                sync_delay_ms=arguments.sync_delay_ms, mysqld_path=arguments.mysqld,
                wave_count=arguments.waves, wave_seconds=arguments.wave_seconds,
                idle_seconds=arguments.idle_seconds, busy_process_count=arguments.busy_processes,
            ), arguments.cluster)
        if arguments.json:
            print(json.dumps({"benchmark": benchmark, "results": results}))
        else:
            print_results(benchmark, results)
        sys.stdout.flush()


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Unwinding stops the servers.
    with ExitStack() as stack:
        if arguments.tenantdb:
            link_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            select_server_program(arguments.tenantdb, link_directory)
        network = None
        if arguments.real_network:
            network = stack.enter_context(closing(EmulatedNetwork(
                arguments.round_trip_ms or REAL_ROUND_TRIP_MS, arguments.link_megabits,
                cpus=CpuPlan(arguments.cpus).get_network_cpus())))
        run_benchmarks(arguments, network)


if __name__ == "__main__":
    main()
