"""Whether overload or packet loss makes the cluster give up on healthy servers."""

import subprocess
import threading
import time
from contextlib import ExitStack, closing
from functools import partial

from driver.cpus import ALL_CPUS
from driver.failover import install_firewall, start_system
from driver.options import STANDARD_RATE, Figures, Options
from harness import Cluster
from harness.background import run_in_background

LOSS_PERCENT = 5
DISK_WRITER_COUNT = 2


def sum_metric(cluster: Cluster, name: str) -> float:
    return sum(server.read_metrics()[name] for server in cluster.servers)


def repeat_command(command: list[str], stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        subprocess.run(command)


def saturate_machine(cluster: Cluster, stack: ExitStack) -> None:
    """Keeps every CPU and the cluster's disk busy until `stack` closes."""
    commands = [["timeout", "2", "sha256sum", "/dev/zero"]] * len(ALL_CPUS) + [
        ["dd", "if=/dev/zero", f"of={cluster.directory / f'filler{index}'}", "bs=1M", "count=256",
         "conv=fdatasync,notrunc", "status=none"]
        for index in range(DISK_WRITER_COUNT)
    ]
    for command in commands:
        stack.enter_context(run_in_background(partial(repeat_command, command)))


def measure_stability(options: Options, drops_packets: bool) -> Figures:
    """Runs the standard load with packet loss, or else a closed loop on a saturated machine."""
    single_copy_counts = []
    with closing(start_system(options, use_firewall=drops_packets)) as system:
        cluster = system.cluster
        firewall = install_firewall(system) if drops_packets else None
        rate = options.scale_count(STANDARD_RATE) if drops_packets else 0
        group = options.make_standard_group(system.port, rate=rate)
        options.prepare_groups(system, group)

        def sample_single_copies(stop_event: threading.Event) -> None:
            while not stop_event.is_set():
                single_copy_counts.append(
                    sum_metric(cluster, 'tenantdb_accounts_degraded{problem="no_standby"}')
                )
                time.sleep(0.2)

        with ExitStack() as stack:
            if firewall:
                firewall.drop_random_packets(LOSS_PERCENT)
                stack.callback(firewall.heal_partitions)
            else:
                saturate_machine(cluster, stack)
            stack.enter_context(run_in_background(sample_single_copies))
            report = options.run_load(group, expect_errors=True)["groups"][group["name"]]
        mean_count = sum(single_copy_counts) / len(single_copy_counts)
        return {
            "operations_per_second": report["operations_per_second"],
            **{f"{key}_ms": report["latency_ms"][key] for key in ("p50", "p99", "max")},
            "error_count": sum(report["errors"].values()),
            "failover_count": sum_metric(cluster, "tenantdb_failovers_total"),
            "standby_removal_count": sum_metric(cluster, "tenantdb_standby_removals_total"),
            "single_copy_time_percent": 100 * mean_count / group["account_count"],
        }
