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

import pymysql

from driver.abuses import connect_account
from driver.comparisons import start_system
from driver.cpus import use_cpus
from driver.heavy_loads import HEAVY_LOADS, HeavyLoad
from driver.moves import make_move_command, make_neighbour_group, start_three_servers
from driver.options import Figures, Options, Results, get_quantile
from driver.systems import System, TenantDb
from harness import Account
from harness.background import run_in_background
from harness.load import PASSWORD, make_group
from harness.sql import query_rows

MIX = "mix"
CASES = [*HEAVY_LOADS, MIX]
MIX_CONNECTION_COUNT = 2
ACCOUNT = "mover0"
SMALL_WRITE_RATE = 500
MOVE_INTERVAL_SECONDS = 0.5
# The loads write gigabytes of history each minute, which every move would otherwise copy.
SETTINGS = {"change_log.retention_size": "256MiB"}


class LoadRunner:
    """Repeats randomly chosen loads, each on one connection at a time."""

    def __init__(self, port: int, loads: list[HeavyLoad]) -> None:
        self._port = port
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
                with connect_account(self._port, ACCOUNT, read_timeout=None) as connection:
                    load.run_cycle(connection)
                self.cycle_seconds.append(time.monotonic() - start_time)
            except pymysql.Error as error:
                print(f"{load.table}: {error}", file=sys.stderr)
                self.errors.append(str(error))
            self._idle_loads.append(load)


class HeavyAccountBenchmark:
    def __init__(self, options: Options, system: System) -> None:
        self._options = options
        self._system = system
        # The operator's command would delay the clients on its CPU by whole scheduler ticks.
        self._command_cpu, *self._client_cpus = options.environment.cpu_plan.get_client_cpus()
        self._groups = [
            make_neighbour_group(options, system.port),
            make_group("mover", system.port, connection_count=32, rate=SMALL_WRITE_RATE),
        ]
        options.prepare_groups(system, *self._groups)

    def measure_cases(self) -> Figures:
        alone = self._options.run_load(*self._groups, cpus=self._client_cpus)
        figures = {"alone.neighbour_p99_ms": alone["groups"]["shop"]["latency_ms"]["p99"]}
        for case in self._options.heavy_loads:
            measured = self._measure_case(case)
            # A whole run takes half an hour.
            print(case, *(f"{name}={value:.1f}" for name, value in measured.items()),
                  file=sys.stderr)
            figures |= {f"{case}.{name}": value for name, value in measured.items()}
        if isinstance(self._system, TenantDb):
            Account(self._system.cluster, ACCOUNT, PASSWORD).verify()
            figures["standby_removal_count"] = sum(
                server.read_metrics()["tenantdb_standby_removals_total"]
                for server in self._system.cluster.servers
            )
        return figures

    def _measure_case(self, case: str) -> Figures:
        loads = [make_load(f"for_{name}", self._options.heavy_scale)
                 for name, make_load in HEAVY_LOADS.items() if case in (name, MIX)]
        with connect_account(self._system.port, ACCOUNT) as connection:
            for load in loads:
                load.create_table(connection)
            # Without moves, a stall is the longest write in a window of one second.
            window_count = max(1, round(self._options.seconds / (1 + MOVE_INTERVAL_SECONDS)))
            figures = {f"no_move.{name}": value for name, value
                       in self._run_events(loads, "sleep 1", window_count).items()}
            if isinstance(self._system, TenantDb):
                figures |= self._run_events(
                    loads,
                    make_move_command(self._system.cluster.directory, self._command_cpu, [ACCOUNT]),
                    max(1, self._options.move_count // (1 if case == MIX else 4)),
                )
            query_rows(connection, "DROP TABLE " + ",".join(load.table for load in loads))
        return figures

    def _run_events(self, loads: list[HeavyLoad], command: str, event_count: int) -> Figures:
        runner = LoadRunner(self._system.port, loads)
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
        return HeavyAccountBenchmark(options, system).measure_cases()


def measure_heavy_account(options: Options) -> Results:
    results: Results = {name: [] for name in options.systems}
    for _ in range(options.repeat_count):
        for name in options.systems:
            results[name].append(run_on_system(options, name))
    return results
