"""What repeated failovers do to contended transactions that arrive through two gateways."""

import random
import threading
import time
from collections import Counter
from contextlib import closing

from driver.cpus import use_cpus
from driver.options import STANDARD_RATE, Figures, Options
from driver.systems import TenantDb
from harness import wait_until
from harness.background import run_in_background
from harness.load import list_account_names

FAULT_INTERVAL_SECONDS = 2
OUTAGE_SECONDS = 1.5
THINK_SECONDS = 0.001
TIMELINE_STEP_SECONDS = 0.25
# Maps each figure to the servers' metric.
RECOVERY_METRICS = {
    "recovered_commit_count": "tenantdb_commits_recovered_total",
    "replayed_transaction_count": "tenantdb_transactions_replayed_total",
    "lost_transaction_count": "tenantdb_transactions_lost_total",
}


def read_recovery_counts(system: TenantDb, excluded_index: int) -> Counter[str]:
    counts: Counter[str] = Counter()
    for index, server in enumerate(system.cluster.servers):
        if index != excluded_index:
            metrics = server.read_metrics()
            counts.update({figure: int(metrics[name]) for figure, name in RECOVERY_METRICS.items()})
    return counts


def fail_server(system: TenantDb, index: int, is_paused: bool) -> Counter[str]:
    """Returns what the other servers have recovered meanwhile."""
    server = system.cluster.servers[index]
    counts = read_recovery_counts(system, index)
    (server.pause if is_paused else server.kill)()
    time.sleep(OUTAGE_SECONDS)
    with use_cpus(system.cpu_plan.get_server_cpus(index)):
        (server.resume if is_paused else server.start)()
    wait_until(lambda: not system.cluster.run_json("status")["degraded_accounts"])
    return read_recovery_counts(system, index) - counts


def measure_replays(options: Options, is_paused: bool) -> Figures:
    """Fails the servers in turn for `options.seconds`, while accounts move."""
    system = TenantDb(
        options.environment, copies=2, server_count=3, use_gateway=True, etcd_member_count=3,
        gateway_count=2,
    )
    cluster = system.cluster
    counts = Counter({figure: 0 for figure in RECOVERY_METRICS})
    group = options.make_standard_group(
        system.port, workload="contended", rate=options.scale_count(STANDARD_RATE),
        think_time=THINK_SECONDS,
    )
    group["addresses"] = [f"127.0.0.1:{gateway.sql_port}" for gateway in cluster.gateways]

    def fail_servers(stop_event: threading.Event) -> None:
        while not stop_event.wait(FAULT_INTERVAL_SECONDS) and time.monotonic() < end_time:
            counts.update(fail_server(system, counts["fault_count"] % 3, is_paused), fault_count=1)

    def move_accounts(stop_event: threading.Event) -> None:
        while not stop_event.wait(0.1):
            account = random.choice(list_account_names(group))
            destination = random.choice(cluster.servers).name
            move = cluster.run("move", account, "--to", destination, check=False)
            counts["move_count"] += move.returncode == 0

    with closing(system):
        options.prepare_groups(system, group)
        end_time = time.monotonic() + options.seconds - FAULT_INTERVAL_SECONDS
        with run_in_background(fail_servers, move_accounts):
            clients = options.run_load(
                group, expect_errors=True, timeline_step=TIMELINE_STEP_SECONDS)["groups"]["shop"]
    rollback_count = sum(
        count for message, count in clients["errors"].items() if message.startswith("1213"))
    return {
        **counts,
        "operations_per_second": clients["operations_per_second"],
        "p50_ms": clients["latency_ms"]["p50"],
        "rolled_back_count": rollback_count,
        "other_error_count": sum(clients["errors"].values()) - rollback_count,
        "slowest_client_ms": max(clients["timeline_ms"]),
    }
