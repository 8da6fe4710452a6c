"""Small writes beside their own account's heavy loads, with and without moves."""

import os
import random
import statistics
import sys
import threading
import time
from collections import deque
from contextlib import closing
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Callable

import pymysql

from driver.abuses import connect_account
from driver.admin_api import AdminApi
from driver.comparisons import start_system
from driver.cpus import use_cpus
from driver.heavy_loads import HEAVY_LOADS, HeavyLoad
from driver.moves import make_move_command, make_neighbour_group, start_three_servers
from driver.options import Figures, Options, Results, get_quantile
from driver.remote_moves import prepare_groups
from driver.systems import System, TenantDb
from harness.background import run_in_background
from harness.commands import run_tenantdb
from harness.load import Group, make_group
from harness.sql import Connection, query_rows

MIX = "mix"
CASES = [*HEAVY_LOADS, MIX]
MIX_CONNECTION_COUNT = 2
ACCOUNT = "mover0"
SMALL_WRITE_RATE = 500
MOVE_INTERVAL_SECONDS = 0.5
# The loads write gigabytes of history each minute, which every move would otherwise copy. A
# destination keeps 17 times the minimum free space, which is too much for a small machine.
SETTINGS = {"change_log.retention_size": "256MiB", "storage.min_free_space": "256MiB"}


class LoadRunner:
    """Repeats randomly chosen loads, each on one connection at a time."""

    def __init__(self, connect: Callable[[], Connection], loads: list[HeavyLoad]) -> None:
        self._connect = connect
        self._idle_loads = deque(loads)
        self.cycle_seconds: list[float] = []
        self.errors: list[str] = []

    def run_until(self, stop_event: threading.Event) -> None:
        # This thread must not delay the load generator, whose CPUs it shares.
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while not stop_event.is_set():
            self._idle_loads.rotate(random.getrandbits(16))
            load = self._idle_loads.pop()
            start_time = time.monotonic()
            try:
                with self._connect() as connection:
                    load.run_cycle(connection)
                self.cycle_seconds.append(time.monotonic() - start_time)
            except pymysql.Error as error:
                print(f"{load.table}: {error}", file=sys.stderr)
                self.errors.append(str(error))
            self._idle_loads.append(load)


def make_groups(options: Options, port: int) -> list[Group]:
    return [make_neighbour_group(options, port),
            make_group("mover", port, connection_count=32, rate=SMALL_WRITE_RATE)]


def count_standby_removals(cluster_directory: Path) -> float:
    api = AdminApi(cluster_directory)
    return sum(api.read_metrics(server["admin_address"])["tenantdb_standby_removals_total"]
               for server in api.run_command("status")["servers"])


class HeavyAccountBenchmark:
    """Runs on prepared `groups`, and moves the account if it has a `cluster_directory`."""

    def __init__(
        self, options: Options, groups: list[Group], cluster_directory: Path | None
    ) -> None:
        self._options = options
        self._groups = groups
        self._cluster_directory = cluster_directory
        host, port = groups[0]["addresses"][0].rsplit(":", 1)
        self._connect = partial(connect_account, int(port), ACCOUNT, host=host, read_timeout=None)
        # The operator's command would delay the clients on its CPU by whole scheduler ticks.
        self._command_cpu, *self._client_cpus = options.environment.cpu_plan.get_client_cpus()

    def measure_cases(self) -> Figures:
        figures: Figures = {}
        alone_p99_ms = self._measure_neighbours_alone()
        for case in self._options.heavy_loads:
            measured = {"before.neighbour_p99_ms": alone_p99_ms} | self._measure_case(case)
            measured["after.neighbour_p99_ms"] = alone_p99_ms = self._measure_neighbours_alone()
            # A whole run takes half an hour.
            print(case, *(f"{name}={value:.1f}" for name, value in measured.items()),
                  file=sys.stderr)
            figures |= {f"{case}.{name}": value for name, value in measured.items()}
        if self._cluster_directory:
            run_tenantdb("--cluster", self._cluster_directory, "verify", ACCOUNT, timeout=3600)
            figures["standby_removal_count"] = count_standby_removals(self._cluster_directory)
        return figures

    def _measure_neighbours_alone(self) -> float:
        report = self._options.run_load(
            *self._groups, cpus=self._client_cpus, seed=random.getrandbits(63)
        )
        return float(report["groups"]["shop"]["latency_ms"]["p99"])

    def _measure_case(self, case: str) -> Figures:
        loads = [make_load(f"for_{name}", self._options.heavy_scale)
                 for name, make_load in HEAVY_LOADS.items() if case in (name, MIX)]
        with self._connect() as connection:
            for load in loads:
                load.create_table(connection)
            # Without moves, a stall is the longest write in a window of one second.
            window_count = max(1, round(self._options.seconds / (1 + MOVE_INTERVAL_SECONDS)))
            figures = {f"no_move.{name}": value for name, value
                       in self._run_events(loads, "sleep 1", window_count).items()}
            if self._cluster_directory:
                figures |= self._run_events(
                    loads, make_move_command(self._cluster_directory, self._command_cpu),
                    max(1, self._options.move_count // (1 if case == MIX else 4)),
                )
            query_rows(connection, "DROP TABLE " + ",".join(load.table for load in loads))
        return figures

    def _run_events(self, loads: list[HeavyLoad], command: str, event_count: int) -> Figures:
        runner = LoadRunner(self._connect, loads)
        connection_count = min(len(loads), MIX_CONNECTION_COUNT)
        with use_cpus(self._client_cpus), run_in_background(*[runner.run_until] * connection_count):
            report = self._options.run_load(
                *self._groups, event_commands=[command], event_count=event_count, duration=0,
                event_interval=MOVE_INTERVAL_SECONDS, cpus=self._client_cpus,
                seed=random.getrandbits(63),
            )
            cycle_count = len(runner.cycle_seconds)
        stalls = report["groups"]["mover"]["event_stalls_ms"]
        return {
            "stall_p50_ms": statistics.median(stalls),
            "stall_p99_ms": get_quantile(stalls, 0.99),
            "stalls_over_50_ms_count": sum(stall > 50 for stall in stalls),
            "stall_max_ms": max(*stalls, report["groups"]["mover"]["latency_ms"]["max"]),
            "neighbour_p99_ms": report["groups"]["shop"]["event_latency_ms"]["p99"],
            "event_p50_ms": statistics.median(event["duration_ms"] for event in report["events"]),
            "cycle_count": cycle_count,
            "cycle_max_seconds": max(runner.cycle_seconds, default=0),
            "error_count": len(runner.errors),
            "steal_cpus": report["steal_cpus"],
        }


def run_on_system(options: Options, name: str) -> Figures:
    environment = replace(options.environment, settings=SETTINGS | options.environment.settings)
    system: System = (
        start_three_servers(replace(options, environment=environment)) if name == "tenantdb"
        else start_system(options, name)
    )
    with closing(system):
        groups = make_groups(options, system.port)
        options.prepare_groups(system, *groups)
        cluster_directory = system.cluster.directory if isinstance(system, TenantDb) else None
        return HeavyAccountBenchmark(options, groups, cluster_directory).measure_cases()


def measure_remote_heavy_account(options: Options, cluster_directory: Path) -> Figures:
    groups = make_groups(options, 0)
    prepare_groups(cluster_directory, *groups)
    return HeavyAccountBenchmark(options, groups, cluster_directory).measure_cases()


def measure_heavy_account(options: Options) -> Results:
    results: Results = {name: [] for name in options.systems}
    for _ in range(options.repeat_count):
        for name in options.systems:
            results[name].append(run_on_system(options, name))
    return results
