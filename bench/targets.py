"""Runs the benchmarks behind the table of targets in docs/performance.md.

Prints one line for each benchmark and system, with each figure's runs separated by `/`.
Options that are not listed here go to each benchmark, such as `--tenantdb PATH` or `--moves 10`.
The benchmarks on the real network need root. Exits with 1 if a benchmark fails.
"""

import argparse
import json
import os
import shlex
import subprocess
import sys
import time
from dataclasses import dataclass
from fnmatch import fnmatch
from pathlib import Path
from typing import Any, Callable

BENCH_DIRECTORY = Path(__file__).resolve().parent
# Each system's runs, by system name. A run has its figures by name.
Results = dict[str, list[dict[str, float]]]


def parse_run_output(output: str) -> Results:
    results: Results = json.loads(output)["results"]
    return results


def parse_import_output(output: str) -> Results:
    reports: list[dict[str, Any]] = [json.loads(line) for line in output.splitlines()]
    return {direction: [report[direction] for report in reports] for direction in reports[0]}


def parse_queries_output(output: str) -> Results:
    summaries = [line.split() for line in output.splitlines() if line.startswith("case_count=")]
    return {"ratio": [
        {name: float(value) for name, value in (field.split("=") for field in summary)}
        for summary in summaries
    ]}


@dataclass(frozen=True)
class Program:
    file_name: str
    parse_output: Callable[[str], Results]
    fixed_arguments: tuple[str, ...] = ()
    has_repeats_option: bool = True


RUN = Program("run.py", parse_run_output, ("--json",))
IMPORT = Program("import_account.py", parse_import_output)
QUERIES = Program("queries.py", parse_queries_output, has_repeats_option=False)


@dataclass(frozen=True)
class Benchmark:
    targets: str
    arguments: str
    figure_patterns: str
    program: Program = RUN


PEERS = "--systems tenantdb mariadb mariadb-thread-pool"
MOVE_FIGURES = (
    "*stall_p50_ms *stall_p99_ms stall_max_ms *longest_service_max_ms *neighbour_p99_ms"
    " write_pause_p50_ms duration_p50_ms copied_to_table_ratio cpu_seconds_per_gb table_mb"
    " copy_p50_mb_per_second disk_write_mb_per_second link_percent round_trip_ms *read_p99*"
)
LOAD_FIGURES = "*operations_per_second *p50_ms *p99_ms *server_cpu_us *standby_cpu_us"
BENCHMARKS = {
    "move": Benchmark("T1 T2 T7 T13", "move --moves 67", MOVE_FIGURES),
    "move-contended": Benchmark("T1", "move --moves 67 --busy-processes 2", MOVE_FIGURES),
    "move-network": Benchmark("T1 T2 T7 T13", "move --real-network --moves 10", MOVE_FIGURES),
    "move-closed-loop": Benchmark(
        "T1", "move --real-network --moves 2 --mover-rate 0",
        f"{MOVE_FIGURES} mover_operations_per_second"),
    "move-old": Benchmark(
        "T2", "move --moves 4 --history-ratio 8 --working-set-megabytes 50",
        f"{MOVE_FIGURES} history_mb"),
    "concurrent-moves": Benchmark("T7", "concurrent-moves --moves 4", "*"),
    "concurrent-moves-network": Benchmark("T7", "concurrent-moves --real-network --moves 2", "*"),
    "commits": Benchmark(
        "T3 T4",
        f"standard --seconds 10 --loads latency autocommit transactions --rates 80000 {PEERS}",
        LOAD_FIGURES),
    "commits-gateway": Benchmark(
        "T3 T5",
        "standard --seconds 10 --loads pages autocommit transactions --gateway"
        f" --gateway-cpus server {PEERS}",
        "*operations_per_second *_cpu_us"),
    "pages-network": Benchmark(
        "T5", f"standard --real-network --seconds 5 --loads one-page pages {PEERS}",
        f"{LOAD_FIGURES} *gateway_cpu_us"),
    "tail-replay": Benchmark("T6", "tail-replay", "*"),
    "abusive-tenant": Benchmark(
        "T7", "abusive-tenant --seconds 5 --mover-megabytes 100",
        "alone.p99_ms *p99_ratio standby_removal_count"),
    "density": Benchmark(
        "T8 T9 T18", "density --waves 10 --wave-seconds 5 --idle-seconds 15", "*"),
    "drain": Benchmark("T11", "drain", "duration_ms stall_max_ms *p99_ms"),
    "heavy-account": Benchmark(
        "T12", "heavy-account --systems tenantdb --heavy-loads mix --seconds 15 --moves 10",
        "*stall* *error_count *cycle_count standby_removal_count"),
    "failover-kill": Benchmark("T14", "failover-kill --faults 2 --seconds 2", "*"),
    "failover-pause": Benchmark("T14", "failover-pause --faults 2 --seconds 2", "*"),
    "dense-kill": Benchmark("T14", "dense-kill --seconds 3", "*"),
    "dense-pause": Benchmark("T14", "dense-pause --seconds 3", "*"),
    "dense-kill-25000": Benchmark("T8 T14", "dense-kill --seconds 3 --idle-accounts 25000", "*"),
    "standby-syncs": Benchmark("T14", "standby-syncs --seconds 3", "*"),
    "standby-stalls": Benchmark("T14", "standby-stalls --seconds 3", "*"),
    "overload": Benchmark("T15", "overload --cpus 2", "*"),
    "import": Benchmark(
        "T16", "", "switch_pause_ms longest_pause_ms seconds_to_switch source_commit_rate", IMPORT),
    "archive": Benchmark("T17", "archive --seconds 10", "operations_per_second max_lag_seconds"),
    "archive-dense": Benchmark(
        "T17", "archive-dense --seconds 10", "operations_per_second max_lag_seconds"),
    "queries": Benchmark("T18", "--scale 1", "*", QUERIES),
    "queries-large": Benchmark("T18", "--scale 10", "*", QUERIES),
}


def format_figure(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}" if value >= 1 else f"{value:.2g}"


def run_benchmark(
    benchmark: Benchmark, repeat_count: int, timeout_seconds: int, extra_arguments: list[str]
) -> Results:
    program = benchmark.program
    command = [
        # The benchmark stops its servers on SIGTERM, and receives the terminal's SIGINT too.
        "timeout", "--foreground", str(timeout_seconds),
        sys.executable, str(BENCH_DIRECTORY / program.file_name), *program.fixed_arguments,
        *shlex.split(benchmark.arguments), *extra_arguments,
    ]
    if "--real-network" in command:
        command = ["unshare", "--net", *command]
    commands = ([[*command, "--repeats", str(repeat_count)]] if program.has_repeats_option
                else [command] * repeat_count)
    environment = os.environ | {"PYTHONPATH": str(BENCH_DIRECTORY.parent / "tests")}
    return program.parse_output(
        "".join(subprocess.check_output(line, env=environment, text=True) for line in commands))


def format_runs(runs: list[dict[str, float]], figure_patterns: str) -> str:
    """Joins the figures of one load, such as `pages.p50_ms` and `pages.p99_ms`, under its name."""
    patterns = [*figure_patterns.split(), "*steal_cpus"]
    fields, last_load = [], ""
    for name in runs[0]:
        if any(fnmatch(name, pattern) for pattern in patterns):
            load, _, figure = name.rpartition(".")
            if load != last_load:
                fields.append(f"[{load}]")
            last_load = load
            fields.append(f"{figure}=" + "/".join(format_figure(run[name]) for run in runs))
    return " ".join(fields)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
        allow_abbrev=False)
    parser.add_argument("names", nargs="+", metavar="NAME",
                        help=f"`all`, a target such as T1, or one of: {' '.join(BENCHMARKS)}")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each benchmark")
    parser.add_argument("--timeout", type=int, default=3600, help="seconds for each benchmark")
    arguments, extra_arguments = parser.parse_known_args()
    selected: dict[str, Benchmark] = {}
    for selector in arguments.names:
        matches = {name: benchmark for name, benchmark in BENCHMARKS.items()
                   if selector in ["all", name, *benchmark.targets.split()]}
        if not matches:
            parser.error(f"no benchmark matches: name={selector}")
        selected |= matches
    exit_code = 0
    for name, benchmark in selected.items():
        start_time = time.monotonic()
        try:
            results = run_benchmark(
                benchmark, arguments.repeats, arguments.timeout, extra_arguments)
        except subprocess.CalledProcessError as error:
            print(f"{name} failed: exit_code={error.returncode}", flush=True)
            exit_code = 1
            continue
        seconds = time.monotonic() - start_time
        for system, runs in results.items():
            print(f"{name} {system} ({seconds:.0f} s):",
                  format_runs(runs, benchmark.figure_patterns), flush=True)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
