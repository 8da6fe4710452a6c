"""Moves of busy accounts."""

import bisect
import json
import math
import re
import shlex
import statistics
import sys
from contextlib import closing, nullcontext
from pathlib import Path
from typing import Any, Callable

from driver.activity import record_activity
from driver.hardware import measure_hardware
from driver.move_breakdown import TIMELINE_STEP_SECONDS, describe_moves, save_breakdown
from driver.move_conditions import (
    evict_accounts, grow_history, list_account_ids, make_reader_groups, wait_for_archive,
)
from driver.network import sample_round_trips
from driver.options import STANDARD_RATE, Figures, Options, get_quantile
from driver.resources import measure_write_bandwidth, sample_cpu_seconds, sample_peak_memory
from driver.systems import TenantDb
from harness import Account
from harness.commands import REPOSITORY, make_command
from harness.load import PASSWORD, Group, list_account_names, make_group

MOVER_RATE = 3000
MOVER_ROW_COUNT = 5000
CONCURRENT_MOVE_COUNT = 50
# Four tables in each of 40 databases, with rows of about 100 bytes.
MOVER_TABLE_BYTES = 40 * 4 * MOVER_ROW_COUNT * 100


def make_mover_group(options: Options, port: int) -> Group:
    """Returns the account of the standard move."""
    archive_bytes = max(0, options.mover_megabytes * 10**6 - MOVER_TABLE_BYTES)
    return make_group(
        "mover", port, database_count=40, row_count=MOVER_ROW_COUNT,
        active_database_count=options.active_database_count,
        archive_bytes=options.scale_count(archive_bytes), workload=options.mover_workload,
        connection_count=options.connection_count or 32, think_time=options.think_seconds,
        rate=options.mover_rate and options.scale_count(options.mover_rate),
    )


def count_logged_commits(account: Account) -> int:
    return sum(int(entry["position"]) for entry in account.get_status()["databases"])


def start_three_servers(options: Options) -> TenantDb:
    return TenantDb(
        options.environment, options.copies, server_count=3, etcd_member_count=3,
        use_gateway=options.use_gateway,
    )


def make_neighbour_group(options: Options, port: int) -> Group:
    return options.make_standard_group(
        port, rate=options.scale_count(STANDARD_RATE - MOVER_RATE),
        connection_count=options.scale_count(1024),
    )


def make_move_command(cluster_directory: Path, command_cpu: int, accounts: list[str]) -> str:
    return shlex.join([
        "taskset", "--cpu-list", str(command_cpu),
        sys.executable, "-S", str(REPOSITORY / "bench/move_account.py"),
        ",".join(accounts), *make_command("--cluster", cluster_directory),
    ])


def run_moves(options: Options, cluster_directory: Path, neighbours: Group, mover: Group) -> Any:
    """Returns the load generator's report."""
    # The operator's command would delay the clients on its CPU by whole scheduler ticks.
    command_cpu, *client_cpus = options.environment.cpu_plan.get_client_cpus()
    move_command = make_move_command(cluster_directory, command_cpu, list_account_names(mover))
    timeline_step = (
        TIMELINE_STEP_SECONDS if options.breakdown_path else 0.005 if options.report_path else 0)
    report = options.run_load(
        neighbours, mover, *make_reader_groups(options, mover),
        event_commands=[move_command], event_count=options.move_count,
        duration=0, timeline_step=timeline_step, cpus=client_cpus,
        has_idle_windows=True, event_interval=options.settle_seconds,
    )
    if options.report_path:
        Path(options.report_path).write_text(json.dumps(report))
    return report


def measure_moves(options: Options) -> Figures:
    """Repeats the standard move, then checks the data, the change log and every copy."""
    hardware = measure_hardware(options) if options.breakdown_path else {}
    with closing(start_three_servers(options)) as system:
        neighbours = make_neighbour_group(options, system.port)
        mover = make_mover_group(options, system.port)
        options.prepare_groups(system, neighbours)
        neighbour_ids = list_account_ids(system.cluster)
        options.prepare_groups(system, mover)
        cold_ids = list_account_ids(system.cluster) - neighbour_ids if options.is_cold else set()
        account = Account(system.cluster, "mover0", PASSWORD)
        grow_history(account, mover, options.history_ratio)
        wait_for_archive(options, system.cluster)
        statuses = [account.get_status()]
        initial_commit_count = count_logged_commits(account)
        pids = {server.name: server.pid for server in system.cluster.servers}
        recording = nullcontext() if not options.breakdown_path else record_activity(
            pids, options.environment.cpu_plan, system.directory)
        sampling = sample_round_trips() if options.environment.network else nullcontext(None)
        with recording as activity, sample_peak_memory(pids) as peaks, sampling as round_trips:
            figures = {f"{name}_initial_memory_mib": size for name, size in peaks.items()}
            with sample_cpu_seconds(system.list_pids()) as get_cpu_seconds_at:
                with evict_accounts(system.cluster, cold_ids):
                    report = run_moves(options, system.cluster.directory, neighbours, mover)
        statuses.append(account.get_status())
        figures |= {f"{name}_peak_memory_mib": size for name, size in peaks.items()}
        logged = count_logged_commits(account) - initial_commit_count
        databases = report["groups"]["mover"]["databases"].values()
        acknowledged = sum(database["acknowledged_commits"] for database in databases)
        assert logged == acknowledged, f"logged_commits={logged} acknowledged={acknowledged}"
        log = "".join(server.read_log() for server in system.cluster.servers)
        if activity:  # Before the verification, which takes minutes for a large account.
            save_breakdown(options.breakdown_path, hardware, summarize_sizes(statuses), report,
                           describe_moves(report, log, activity, list(pids)))
        account.verify()
        if system.relay:
            figures["round_trip_ms"] = system.relay.measure_round_trip_ms()
        if round_trips:
            figures["round_trip_ms"] = statistics.median(round_trips)
            figures["round_trip_p99_ms"] = get_quantile(round_trips, 0.99)
    figures["disk_write_mb_per_second"] = measure_write_bandwidth(
        options.environment.directory.parent, options.scale_count(1 << 30)
    )
    figures["verified_commits"] = logged
    figures |= summarize_first_writes(log) | summarize_steps(log, "mover")
    figures = summarize_moves(report) | summarize_sizes(statuses) | figures
    figures["copied_to_table_ratio"] = figures["copied_p50_mb"] / figures["table_mb"]
    figures["cpu_seconds_per_gb"] = compute_copy_cost(report, get_cpu_seconds_at)
    if network := options.environment.network:
        figures["link_percent"] = 800 * figures["copy_p50_mb_per_second"] / network.link_megabits
    return figures


def summarize_sizes(statuses: list[Any]) -> Figures:
    """Takes outputs of `account show`. Only the first has all history, which copies may omit."""
    return {
        "table_mb": statistics.mean(status["data_bytes"] for status in statuses) / 1e6,
        "history_mb": sum(database["log_bytes"] for database in statuses[0]["databases"]) / 1e6,
    }


def compute_copy_cost(report: Any, get_cpu_seconds_at: Callable[[float], float]) -> float:
    """Returns the servers' CPU seconds per copied GB, beyond their use in the idle windows."""
    def sum_intervals(intervals: list[Any], read_clock: Callable[[float], float]) -> float:
        return sum(read_clock(end) - read_clock(start) for start, end in intervals)

    idle = report["idle_windows"]
    # These include the work that follows a move's command, such as deleting the old copy.
    moving = [(event[0], after[0]) for event, after in zip(report["event_windows"], idle)]
    idle_cpus = sum_intervals(idle, get_cpu_seconds_at) / sum_intervals(idle, float)
    seconds = sum_intervals(moving, get_cpu_seconds_at) - idle_cpus * sum_intervals(moving, float)
    byte_count: int = sum(json.loads(event["output"])["bytes_copied"] for event in report["events"])
    return 1e9 * seconds / byte_count


def summarize_first_writes(log: str) -> Figures:
    """Times each fence until the destination publishes a commit. The servers share a clock."""
    fence_times = sorted(
        map(int, re.findall(r"move completed: account=mover0 .* fence_time_us=(\d+)", log))
    )
    delays = [
        (write_time - fence_times[bisect.bisect(fence_times, write_time) - 1]) / 1000
        for write_time in map(int, re.findall(r"first write.*account=mover0 time_us=(\d+)", log))
    ]
    # A server logs no first write that takes longer than 250 ms.
    delays += [math.inf] * (len(fence_times) - len(delays))
    return {} if not delays else {
        "fence_to_first_write_p50_ms": statistics.median(delays),
        "fence_to_first_write_p99_ms": get_quantile(delays, 0.99),
    }


def summarize_steps(log: str, account_prefix: str) -> Figures:
    """Returns the median time of each step of a copy and of a switch, from the servers' logs."""
    samples: dict[str, list[float]] = {}
    events = "copied a snapshot|switched|fetched the history"
    for line in re.findall(rf"(?:{events}): account={account_prefix}(.*)", log):
        for name, value in re.findall(r"(\w+_ms)=([0-9.]+)", line):
            samples.setdefault(f"step_{name}", []).append(float(value))
    return {name: statistics.median(values) for name, values in samples.items()}


def summarize_moves(report: Any) -> Figures:
    mover, neighbours = report["groups"]["mover"], report["groups"]["shop"]
    moves = [json.loads(event["output"]) for event in report["events"]]
    copying_moves = [move for move in moves if move["bytes_copied"] > 0]
    reader = report["groups"].get("reader")
    read_figures = {} if not reader else {
        "read_p99_after_switch_ms": reader["event_end_latency_ms"]["p99"],
        "no_move_read_p99_ms": reader["idle_latency_ms"]["p99"],
    }
    return read_figures | {
        "stall_p50_ms": statistics.median(mover["event_stalls_ms"]),
        "stall_p90_ms": get_quantile(mover["event_stalls_ms"], 0.9),
        "stall_p99_ms": get_quantile(mover["event_stalls_ms"], 0.99),
        "stall_max_ms": max(mover["event_stalls_ms"]),
        "no_move_stall_p50_ms": statistics.median(mover["idle_stalls_ms"]),
        "no_move_stall_p99_ms": get_quantile(mover["idle_stalls_ms"], 0.99),
        "longest_service_p50_ms": statistics.median(mover["event_service_times_ms"]),
        "longest_service_max_ms": max(mover["event_service_times_ms"]),
        "no_move_longest_service_p50_ms": statistics.median(mover["idle_service_times_ms"]),
        "no_move_longest_service_max_ms": max(mover["idle_service_times_ms"]),
        "mover_operations_per_second": mover["operations_per_second"],
        "write_pause_p50_ms": statistics.median(move["write_pause_ms"] for move in moves),
        "copying_move_count": len(copying_moves),
        "first_duration_ms": moves[0]["duration_ms"],
        "switch_p50_ms": statistics.median(
            move.get("switch_ms", move["duration_ms"]) for move in copying_moves
        ),
        "copied_before_switch_p50_mb": statistics.median(
            move.get("bytes_before_switch", move["bytes_copied"]) for move in copying_moves
        ) / 1e6,
        "duration_p50_ms": statistics.median(move["duration_ms"] for move in copying_moves),
        "copied_p50_mb": statistics.median(move["bytes_copied"] for move in copying_moves) / 1e6,
        "copy_p50_mb_per_second": statistics.median(
            move["bytes_copied"] / 1000 / move["duration_ms"] for move in copying_moves
        ),
        "neighbour_p50_ms": neighbours["event_latency_ms"]["p50"],
        "no_move_neighbour_p50_ms": neighbours["idle_latency_ms"]["p50"],
        "neighbour_p99_ms": neighbours["event_latency_ms"]["p99"],
        "no_move_neighbour_p99_ms": neighbours["idle_latency_ms"]["p99"],
        "steal_cpus": report["steal_cpus"],
    }


def measure_concurrent_moves(options: Options) -> Figures:
    """Moves 50 busy accounts off a standard server at once, and back, `move_count` times in all."""
    with closing(start_three_servers(options)) as system:
        neighbours = make_neighbour_group(options, system.port)
        movers = make_group(
            "mover", system.port, account_count=options.scale_count(CONCURRENT_MOVE_COUNT),
            archive_bytes=6_500_000, workload=options.mover_workload,
            connection_count=options.scale_count(4 * CONCURRENT_MOVE_COUNT),
            rate=options.mover_rate and options.scale_count(options.mover_rate),
        )
        options.prepare_groups(system, neighbours, movers)
        wait_for_archive(options, system.cluster)
        report = run_moves(options, system.cluster.directory, neighbours, movers)
    mover_report, neighbour_report = report["groups"]["mover"], report["groups"]["shop"]
    return {
        "duration_p50_ms": statistics.median(event["duration_ms"] for event in report["events"]),
        "stall_max_ms": max(mover_report["event_stalls_ms"]),
        "no_move_stall_max_ms": max(mover_report["idle_stalls_ms"]),
        "neighbour_stall_max_ms": max(neighbour_report["event_stalls_ms"]),
        "neighbour_p99_ms": neighbour_report["event_latency_ms"]["p99"],
        "no_move_neighbour_p99_ms": neighbour_report["idle_latency_ms"]["p99"],
        "steal_cpus": report["steal_cpus"],
    }


def make_drained_group(options: Options, port: int) -> Group:
    return options.make_standard_group(
        port, rate=options.scale_count(STANDARD_RATE), archive_bytes=6_500_000
    )


def run_drain(options: Options, cluster_directory: Path, group: Group) -> Figures:
    command = shlex.join(make_command("--cluster", cluster_directory, "drain", "s0", "--json"))
    report = options.run_load(
        group, event_commands=[command], event_count=1, duration=0, event_interval=3
    )
    clients = report["groups"]["shop"]
    return {
        "duration_ms": report["events"][0]["duration_ms"],
        "stall_max_ms": clients["event_stalls_ms"][0],
        "p99_ms": clients["event_latency_ms"]["p99"],
        "no_drain_p99_ms": clients["latency_ms"]["p99"],
        "steal_cpus": report["steal_cpus"],
    }


def measure_drain(options: Options) -> Figures:
    """Drains a standard server that holds 2 GB, under full load."""
    with closing(start_three_servers(options)) as system:
        group = make_drained_group(options, system.port)
        options.prepare_groups(system, group)
        wait_for_archive(options, system.cluster)
        figures = run_drain(options, system.cluster.directory, group)
        log = "".join(server.read_log() for server in system.cluster.servers)
        return figures | summarize_steps(log, "shop")
