"""Recovery times and idle cost of the standard server."""

import re
import shlex
import time
from contextlib import closing
from pathlib import Path

from driver.cpus import use_cpus
from driver.options import STANDARD_RATE, Figures, Options
from driver.systems import TenantDb
from harness.commands import make_command
from harness.load import PASSWORD
from harness.sql import open_connection, query_rows

IDLE_SECONDS = 90


def measure_outage(options: Options, system: TenantDb, fault_command: str) -> Figures:
    """Runs the fault after `options.seconds` of load, and reports the slowest client."""
    group = options.make_standard_group(system.port, rate=options.scale_count(STANDARD_RATE))
    options.prepare_groups(system, group)
    clients = options.run_load(
        group, event_commands=[f"{fault_command} && sleep 3"], event_count=1, event_interval=2,
        warmup=options.seconds, duration=0, expect_errors=True,
    )["groups"]["shop"]
    return {
        "slowest_client_ms": clients["event_stalls_ms"][0],
        "error_count": sum(clients["errors"].values()),
    }


def measure_restart(options: Options) -> Figures:
    with closing(TenantDb(options.environment, copies=1)) as system:
        pid = system.get_pid()
        cpus = ",".join(map(str, system.cpu_plan.get_server_cpus(0)))
        start_command = shlex.join([
            "taskset", "--cpu-list", cpus,
            *make_command("cluster", "start-server", "s0", "--data-dir", system.cluster.directory),
        ])
        pid_path = shlex.quote(str(system.cluster.servers[0].directory / "pid"))
        return measure_outage(
            options, system, f"kill -KILL {pid} && flock {pid_path} true && {start_command}"
        )


def get_resident_mebibytes(pid: int, field: str = "VmRSS") -> float:
    return int(re.findall(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) / 1024


def measure_idle_cost(options: Options) -> Figures:
    with closing(TenantDb(options.environment, options.copies)) as system:
        group = options.make_standard_group(system.port)
        options.prepare_groups(system, group)
        system.cluster.stop()
        with use_cpus(system.cpu_plan.get_server_cpus(0)):
            system.cluster.start()
        time.sleep(5)
        figures = {"idle_mib": get_resident_mebibytes(system.get_pid())}
        figures["idle_anonymous_mib"] = get_resident_mebibytes(system.get_pid(), "RssAnon")
        durations = []
        for index in range(group["account_count"]):
            start = time.monotonic()
            with open_connection(system.port, f"shop{index}", PASSWORD) as connection:
                assert query_rows(connection, f"SELECT k FROM shop{index}_d0.t0 WHERE id = 7")
            durations.append(1000 * (time.monotonic() - start))
        figures["first_query_p50_ms"] = sorted(durations)[len(durations) // 2]
        figures["first_query_max_ms"] = max(durations)
        options.run_load(group)
        figures["after_load_mib"] = get_resident_mebibytes(system.get_pid())
        time.sleep(IDLE_SECONDS)
        figures["idle_after_load_mib"] = get_resident_mebibytes(system.get_pid())
        figures["idle_after_load_anonymous_mib"] = get_resident_mebibytes(
            system.get_pid(), "RssAnon"
        )
        return figures
