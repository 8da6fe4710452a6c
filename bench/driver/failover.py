"""What a gateway's clients see when the standard server fails, again and again, under load."""

import itertools
import shlex
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import cache, partial
from typing import Any

from driver.cpus import use_cpus
from driver.options import STANDARD_RATE, Figures, Options, get_quantile
from driver.systems import TenantDb
from faults.partitions import Firewall, enable_private_loopback
from harness import Cluster, wait_until
from harness.background import run_in_background
from harness.cluster import Member
from harness.commands import make_command
from harness.load import Group, list_account_names

MOVING_ACCOUNT_COUNT = 4

enable_loopback_once = cache(enable_private_loopback)


def start_system(options: Options, use_firewall: bool) -> TenantDb:
    if use_firewall:
        enable_loopback_once()
    return TenantDb(
        options.environment, copies=2, server_count=3, use_gateway=True, etcd_member_count=3
    )


def install_firewall(system: TenantDb) -> Firewall:
    """Restarts each process under the group that identifies its packets."""
    cluster = system.cluster
    processes = [*cluster.servers, *cluster.gateways]
    firewall = Firewall([member.name for member in [*cluster.etcd_members, *processes]])

    def restart_member(member: Member) -> None:
        member.kill()
        subprocess.check_output(
            make_command("cluster", "start-server", member.name, "--data-dir", cluster.directory),
            group=firewall.group_ids[member.name],
        )
        firewall.record_listening_ports(member.name, member.pid)

    for member in cluster.etcd_members:
        restart_member(member)
    for index, member in enumerate(processes):
        with use_cpus(system.cpu_plan.get_server_cpus(index)):
            restart_member(member)
    return firewall


class ServerFault:
    """Makes s0 fail and return. `kind` is kill, pause or partition."""

    def __init__(self, system: TenantDb, kind: str) -> None:
        self.system = system
        self.kind = kind
        self.server = system.cluster.servers[0]
        self.firewall = install_firewall(system) if kind == "partition" else None
        self.return_seconds = 0.0  # The duration of the last end_fault().

    def inject_fault(self) -> None:
        if self.firewall:
            others = self.firewall.group_ids.keys() - {self.server.name}
            self.firewall.drop_packets([self.server.name], others)
            self.firewall.drop_packets(others, [self.server.name])
        elif self.kind == "pause":
            self.server.pause()
        else:
            self.server.kill()

    def end_fault(self) -> None:
        start_time = time.monotonic()
        if self.firewall:
            self.firewall.heal_partitions()
        elif self.kind == "pause":
            self.server.resume()
        else:
            with use_cpus(self.system.cpu_plan.get_server_cpus(0)):
                self.server.start()
        self.return_seconds = time.monotonic() - start_time


def move_continuously(cluster: Cluster, names: list[str], stop_event: threading.Event) -> None:
    for server, name in itertools.cycle(itertools.product(cluster.servers, names)):
        if stop_event.is_set():
            return
        cluster.run("move", name, "--to", server.name, check=False)


def return_accounts(cluster: Cluster, names: list[str]) -> None:
    def return_account(name: str) -> None:
        wait_until(lambda: cluster.run("move", name, "--to", "s0", check=False).returncode == 0)

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(return_account, names))
    wait_until(lambda: not cluster.run_json("status")["degraded_accounts"])


def run_fault(options: Options, group: Group, fault: ServerFault) -> Any:
    """Returns the load generator's report of one fault, which lasts for 2 s."""
    event_path = fault.system.cluster.directory / "event"
    event_path.unlink(missing_ok=True)
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(
            options.run_load, group, warmup=options.seconds, duration=0, expect_errors=True,
            event_commands=[f"touch {shlex.quote(str(event_path))} && sleep 2"], event_count=1,
            event_interval=0.2,
        )
        wait_until(lambda: event_path.exists() or load.done(), timeout=options.seconds + 120)
        fault.inject_fault()
        try:
            report = load.result()
        finally:
            fault.end_fault()
    return report["groups"][group["name"]]


def run_round(options: Options, group: Group, fault: ServerFault) -> Any:
    """As run_fault(), while accounts move. Afterwards s0 owns all of them again."""
    cluster = fault.system.cluster
    names = list_account_names(group)
    with run_in_background(partial(move_continuously, cluster, names[-MOVING_ACCOUNT_COUNT:])):
        report = run_fault(options, group, fault)
    return_accounts(cluster, names)
    return report


def measure_failover(options: Options, kind: str) -> Figures:
    with closing(start_system(options, use_firewall=kind == "partition")) as system:
        fault = ServerFault(system, kind)
        group = options.make_standard_group(system.port, rate=options.scale_count(STANDARD_RATE))
        options.prepare_groups(system, group)
        reports = [run_round(options, group, fault) for _ in range(options.fault_count)]
    stalls = [report["event_stalls_ms"][0] for report in reports]
    return {
        "slowest_client_min_ms": min(stalls),
        "slowest_client_p50_ms": get_quantile(stalls, 0.5),
        "slowest_client_ms": max(stalls),
        "error_count": sum(sum(report["errors"].values()) for report in reports),
    }
