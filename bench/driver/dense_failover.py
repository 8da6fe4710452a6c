"""The failure and the restart of a server with thousands of idle accounts beside busy ones."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from typing import Any

import pymysql

from driver.admin_api import AdminApi
from driver.cpus import ALL_CPUS, get_cpu_seconds
from driver.failover import ServerFault, run_fault, start_system
from driver.failures import get_resident_mebibytes
from driver.fleet_clients import connect_to_account, execute_script, measure_milliseconds
from driver.options import STANDARD_RATE, Figures, Options
from driver.stability import repeat_command, sum_metric
from driver.systems import TenantDb
from harness import wait_until
from harness.background import run_in_background
from harness.load import PASSWORD

CREATOR_COUNT = 32
IDLE_SECONDS = 10
# Longer than a server gives priority to an account after its last use.
COOLING_SECONDS = 70
VISITOR_COUNT = 4
VISIT_INTERVAL_SECONDS = 0.1
REPAIR_TIMEOUT_SECONDS = 600


def create_idle_accounts(system: TenantDb, owner_count: int, standby_count: int) -> list[str]:
    """Returns the accounts of which s0 is the owner or, for half of the others, the standby."""
    api = AdminApi(system.cluster.directory)
    servers = api.run_command("status")["servers"]
    addresses = {server["name"]: server["admin_address"] for server in servers}
    owners = ["s0"] * owner_count + ["s1", "s2"] * standby_count

    def create_account(index: int) -> str:
        name = f"idle{index}"
        api.call_operation(addresses[owners[index]], "account/create", account=name,
                           password=PASSWORD)
        return name

    with ThreadPoolExecutor(CREATOR_COUNT) as executor:
        return list(executor.map(create_account, range(len(owners))))


class IdleVisitors:
    """Each visit is the first of its account: it connects through the gateway and commits."""

    def __init__(self, port: int, names: list[str]) -> None:
        self._address = f"127.0.0.1:{port}"
        self._names = random.sample(names, len(names))
        self.latencies_ms: list[float] = []
        self.error_count = 0

    def visit_accounts(self, stop_event: threading.Event) -> None:
        while self._names and not stop_event.wait(random.uniform(0, VISIT_INTERVAL_SECONDS)):
            try:
                self.latencies_ms.append(measure_milliseconds(self._visit_account))
            except pymysql.Error:
                self.error_count += 1

    def _visit_account(self) -> None:
        with connect_to_account(self._address, self._names.pop()) as connection:
            execute_script(connection, "CREATE DATABASE visit")


def measure_idle_server(system: TenantDb) -> Figures:
    pid = system.get_pid()
    time.sleep(COOLING_SECONDS - IDLE_SECONDS)
    start_seconds = get_cpu_seconds(pid)
    time.sleep(IDLE_SECONDS)
    return {
        "idle_cpu_percent": 100 * (get_cpu_seconds(pid) - start_seconds) / IDLE_SECONDS,
        "idle_mib": get_resident_mebibytes(pid),
    }


def wait_for_repair(system: TenantDb) -> None:
    def is_repaired() -> bool:
        time.sleep(0.5)
        return system.cluster.run("status", "--check", check=False).returncode == 0

    wait_until(is_repaired, "every account has its copies", timeout=REPAIR_TIMEOUT_SECONDS)


def count_owned_accounts(server: Any) -> float:
    return float(server.read_metrics()['tenantdb_copies{role="owner"}'])


def measure_dense_failover(options: Options, kind: str, has_contention: bool = False) -> Figures:
    with closing(start_system(options, use_firewall=False)) as system, ExitStack() as stack:
        cluster = system.cluster
        names = create_idle_accounts(system, options.idle_account_count,
                                     min(options.idle_account_count, options.scale_count(2500)))
        group = options.make_standard_group(
            system.port, database_count=1, rate=options.scale_count(STANDARD_RATE))
        options.prepare_groups(system, group)
        owned_count = count_owned_accounts(cluster.servers[0])
        figures = measure_idle_server(system)
        survivors = cluster.servers[1:]
        earlier_count = sum(server.read_metrics()["tenantdb_failovers_total"]
                            for server in survivors)
        burner = partial(repeat_command, ["timeout", "2", "sha256sum", "/dev/zero"])
        for _ in ALL_CPUS if has_contention else []:
            stack.enter_context(run_in_background(burner))
        visitors = IdleVisitors(system.port, names)
        with ExitStack() as visits:
            for _ in range(VISITOR_COUNT):
                visits.enter_context(run_in_background(visitors.visit_accounts))
            fault = ServerFault(system, kind)
            clients = run_fault(options, group, fault)
            return_time = time.monotonic()
            wait_for_repair(system)
            figures["repair_seconds"] = time.monotonic() - return_time
        # An account of s0 is taken over at most once, and no other account at all.
        taken_count = owned_count - count_owned_accounts(cluster.servers[0])
        failover_count = sum_metric(cluster, "tenantdb_failovers_total")
    return figures | {
        "slowest_client_ms": clients["event_stalls_ms"][0],
        "slowest_first_visit_ms": max(visitors.latencies_ms),
        "return_ms": 1000 * fault.return_seconds,
        "error_count": sum(clients["errors"].values()) + visitors.error_count,
        "false_takeover_count": max(earlier_count, failover_count - taken_count),
    }
