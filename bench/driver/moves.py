"""Moves of busy accounts."""

import bisect
import json
import math
import re
import shlex
import statistics
import sys
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from typing import Any

from driver.options import STANDARD_RATE, Figures, Options, get_quantile
from driver.resources import measure_write_bandwidth, sample_peak_memory
from driver.systems import TenantDb
from harness import Account
from harness.commands import REPOSITORY, make_command
from harness.load import PASSWORD, Group, make_group

MOVER_RATE = 3000
MOVER_ROW_COUNT = 5000
# Four tables in each of 40 databases, with rows of about 100 bytes.
MOVER_TABLE_BYTES = 40 * 4 * MOVER_ROW_COUNT * 100


def make_mover_group(options: Options, port: int) -> Group:
    """Returns the account of the standard move."""
    archive_bytes = max(0, options.mover_megabytes * 10**6 - MOVER_TABLE_BYTES)
    return make_group(
        "mover", port, database_count=40, row_count=MOVER_ROW_COUNT,
        active_database_count=options.active_database_count,
        archive_bytes=options.scale_count(archive_bytes), workload=options.mover_workload,
        connection_count=options.connection_count or 32, rate=options.scale_count(MOVER_RATE),
        think_time=options.think_seconds,
    )


def count_logged_commits(account: Account) -> int:
    return sum(int(entry["position"]) for entry in account.get_status()["databases"])


def start_three_servers(options: Options) -> TenantDb:
    return TenantDb(options.environment, options.copies, server_count=3, etcd_member_count=3)


def make_neighbour_group(options: Options, port: int) -> Group:
    return options.make_standard_group(
        port, rate=options.scale_count(STANDARD_RATE - MOVER_RATE),
        connection_count=options.scale_count(1024),
    )


def make_move_command(cluster_directory: Path, command_cpu: int) -> str:
    return shlex.join([
        "taskset", "--cpu-list", str(command_cpu),
        sys.executable, "-S", str(REPOSITORY / "bench/move_account.py"), "mover0",
        *make_command("--cluster", cluster_directory),
    ])


def run_moves(options: Options, cluster_directory: Path, neighbours: Group, mover: Group) -> Any:
    """Returns the load generator's report."""
    # The operator's command would delay the clients on its CPU by whole scheduler ticks.
    command_cpu, *client_cpus = options.environment.cpu_plan.get_client_cpus()
    move_command = make_move_command(cluster_directory, command_cpu)
    report = options.run_load(
        neighbours, mover, event_commands=[move_command], event_count=options.move_count,
        duration=0, timeline_step=0.005 if options.report_path else 0, cpus=client_cpus,
        has_idle_windows=True,
    )
    if options.report_path:
        Path(options.report_path).write_text(json.dumps(report))
    return report


def measure_moves(options: Options) -> Figures:
    """The stalls are of all moves. Other figures are a sum, maximum or median of the clusters'."""
    limit = options.moves_per_cluster
    runs, reports = zip(*(
        measure_moves_on_new_cluster(replace(options, move_count=min(count, limit)))
        for count in range(options.move_count, 0, -limit)
    ))
    figures: Figures = {}
    for name in runs[0]:
        values = [run[name] for run in runs]
        if name.endswith(("_count", "_commits")):
            figures[name] = sum(values)
        else:
            is_maximum = name.endswith("_max") or "_peak_" in name
            figures[name] = max(values) if is_maximum else statistics.median(values)
    return figures | summarize_stalls(list(reports))


def measure_moves_on_new_cluster(options: Options) -> tuple[Figures, Any]:
    """Repeats the standard move, then checks the data, the change log and every copy.

    Also returns the load generator's report.
    """
    with closing(start_three_servers(options)) as system:
        neighbours = make_neighbour_group(options, system.port)
        mover = make_mover_group(options, system.port)
        options.prepare_groups(system, neighbours, mover)
        account = Account(system.cluster, "mover0", PASSWORD)
        initial_commit_count = count_logged_commits(account)
        initial_data_bytes = account.get_status()["data_bytes"]
        pids = {server.name: server.pid for server in system.cluster.servers}
        with sample_peak_memory(pids) as peaks:
            figures = {f"{name}_initial_memory_mib": size for name, size in peaks.items()}
            report = run_moves(options, system.cluster.directory, neighbours, mover)
        figures |= {f"{name}_peak_memory_mib": size for name, size in peaks.items()}
        figures["copied_per_live_byte_max"] = get_max_copy_ratio(
            report, initial_data_bytes, account.get_status()["data_bytes"]
        )
        logged = count_logged_commits(account) - initial_commit_count
        databases = report["groups"]["mover"]["databases"].values()
        acknowledged = sum(database["acknowledged_commits"] for database in databases)
        assert logged == acknowledged, f"logged_commits={logged} acknowledged={acknowledged}"
        account.verify()
        if system.relay:
            figures["round_trip_ms"] = system.relay.measure_round_trip_ms()
        log = "".join(server.read_log() for server in system.cluster.servers)
    figures["disk_write_mb_per_second"] = measure_write_bandwidth(
        options.environment.directory.parent, options.scale_count(1 << 30)
    )
    figures["verified_commits"] = logged
    figures |= summarize_first_writes(log) | summarize_steps(log, "mover")
    return summarize_moves(report) | figures, report


def get_max_copy_ratio(report: Any, initial_data_bytes: int, final_data_bytes: int) -> float:
    """Compares each move's bytes before its switch with the live rows, which grow linearly."""
    events = report["events"]
    end_ms = events[-1]["start_ms"] + 2 * events[-1]["duration_ms"]
    bytes_per_ms = (final_data_bytes - initial_data_bytes) / end_ms
    return float(max(
        json.loads(event["output"]).get("bytes_before_switch", 0)
        / (initial_data_bytes + bytes_per_ms * event["start_ms"]) for event in events
    ))


def summarize_first_writes(log: str) -> Figures:
    """Times each fence until the destination publishes a commit. The servers share a clock."""
    fence_times = sorted(
        map(int, re.findall(r"move completed: account=mover0 .* fence_time_us=(\d+)", log))
    )

    def list_delays(event: str) -> list[float]:
        times = map(int, re.findall(rf"{event}: account=mover0 .*time_us=(\d+)", log))
        return [(time - fence_times[bisect.bisect(fence_times, time) - 1]) / 1000 for time in times]

    delays = list_delays("first write after a switch")
    # A server logs no first write that takes longer than 250 ms.
    delays += [math.inf] * (len(fence_times) - len(delays))
    return {} if not delays else {
        "fence_to_switch_p50_ms": statistics.median(list_delays("switched")),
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


def summarize_stalls(reports: list[Any]) -> Figures:
    figures: Figures = {}
    for name, key in [("stall", "event_stalls_ms"), ("no_move_stall", "idle_stalls_ms")]:
        stalls = [stall for report in reports for stall in report["groups"]["mover"][key]]
        figures |= {
            f"{name}_p50_ms": statistics.median(stalls),
            f"{name}_p90_ms": get_quantile(stalls, 0.9),
            f"{name}_p99_ms": get_quantile(stalls, 0.99),
            f"{name}_max_ms": max(stalls),
        }
    return figures


def summarize_moves(report: Any) -> Figures:
    neighbours = report["groups"]["shop"]
    moves = [json.loads(event["output"]) for event in report["events"]]
    copying_moves = [move for move in moves if move["bytes_copied"] > 0]
    return summarize_stalls([report]) | {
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
        "neighbour_p99_ms": neighbours["event_latency_ms"]["p99"],
        "no_move_neighbour_p99_ms": neighbours["latency_ms"]["p99"],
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
        figures = run_drain(options, system.cluster.directory, group)
        log = "".join(server.read_log() for server in system.cluster.servers)
        return figures | summarize_steps(log, "shop")
