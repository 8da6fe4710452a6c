"""How long a slow standby delays clients, and how long a lost server's accounts lack a copy."""

import shlex
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from driver.disk import preload_sync_delay
from driver.options import STANDARD_RATE, Figures, Options
from driver.systems import TenantDb
from harness import wait_until

FAULT_SECONDS = 6
# Each fault delays a commit by at least this much.
DELAY_MS = 50
STEP_SECONDS = 0.1
# The seconds for which the standby is paused, and for which it then runs.
PAUSE_CYCLES = {"stalls": (0.15, 0.15), "outages": (0.5, 1.5), "pause": (FAULT_SECONDS, 0)}
REPAIRED_ACCOUNT_COUNT = 100
REPAIRED_ACCOUNT_BYTES = 20 << 20
REPAIR_SERVER_COUNT = 9
REPAIR_RATE = 2000
REPAIR_LOAD_SECONDS = 25


def make_pause_command(pid: int, kind: str) -> str:
    paused_seconds, running_seconds = PAUSE_CYCLES[kind]
    cycle = f"kill -STOP {pid}; sleep {paused_seconds}; kill -CONT {pid}; sleep {running_seconds}"
    return "; ".join([cycle] * round(FAULT_SECONDS / (paused_seconds + running_seconds)))


def measure_slow_standby(options: Options, kind: str) -> Figures:
    """`kind` is "syncs" or a key of PAUSE_CYCLES. It applies to s1, which owns no account."""
    with closing(TenantDb(options.environment, options.copies, options.copies + 1,
                          use_gateway=True)) as system:
        standby = system.cluster.servers[1]
        if kind == "syncs":
            trigger_path = system.cluster.directory / "slow"
            with preload_sync_delay(trigger_path, DELAY_MS), options.environment.use_server_host(1):
                standby.restart()
            command = f"touch {shlex.quote(str(trigger_path))}; sleep {FAULT_SECONDS}"
        else:
            command = make_pause_command(standby.pid, kind)
        group = options.make_standard_group(
            system.port, database_count=1, rate=options.scale_count(STANDARD_RATE))
        options.prepare_groups(system, group)
        report = options.run_load(
            group, warmup=options.seconds, duration=0, event_commands=[command], event_count=1,
            event_interval=0, timeline_step=STEP_SECONDS)
    clients = report["groups"]["shop"]
    delayed_steps = [
        index for index, latency in enumerate(clients["timeline_ms"], 1) if latency >= DELAY_MS
    ]
    return {
        "last_delay_seconds": STEP_SECONDS * max(delayed_steps, default=0),
        "delayed_seconds": STEP_SECONDS * len(delayed_steps),
        "slowest_client_ms": clients["event_stalls_ms"][0],
        "steal_cpus": report["steal_cpus"],
    }


def measure_repair(options: Options) -> Figures:
    """Kills s0, which owns all accounts, for good."""
    with closing(TenantDb(options.environment, options.copies, REPAIR_SERVER_COUNT,
                          use_gateway=True)) as system, ThreadPoolExecutor(1) as executor:
        cluster = system.cluster
        survivors = cluster.servers[1:]
        group = options.make_standard_group(
            system.port, account_count=options.scale_count(REPAIRED_ACCOUNT_COUNT),
            database_count=1, archive_bytes=REPAIRED_ACCOUNT_BYTES, rate=REPAIR_RATE)
        options.prepare_groups(system, group)

        def list_sent_bytes() -> list[float]:
            return [server.read_metrics()["tenantdb_transfer_sent_bytes_total"]
                    for server in survivors]

        def count_copies() -> float:
            return sum(metrics[f'tenantdb_copies{{role="{role}"}}']
                       for metrics in (server.read_metrics() for server in survivors)
                       for role in ["owner", "standby"])

        load = executor.submit(options.run_load, group, duration=REPAIR_LOAD_SECONDS)
        time.sleep(2)
        cluster.servers[0].kill()
        kill_time = time.monotonic()
        wait_until(lambda: any(list_sent_bytes()), "the first copy has begun", timeout=60)
        copy_time = time.monotonic()
        copy_count: int = options.copies * group["account_count"]
        wait_until(lambda: count_copies() == copy_count,
                   "every account has its copies", timeout=3600)
        end_time = time.monotonic()
        sent_bytes = list_sent_bytes()
        report = load.result()
    return {
        "repair_seconds": end_time - kill_time,
        "copy_seconds": end_time - copy_time,
        "sent_mb": sum(sent_bytes) / 1e6,
        "sender_count": sum(byte_count > 0 for byte_count in sent_bytes),
        "commit_p99_ms": report["groups"]["shop"]["latency_ms"]["p99"],
        "steal_cpus": report["steal_cpus"],
    }
