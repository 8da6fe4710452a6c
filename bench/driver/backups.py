"""Backups of the standard server under load, and their restore into an empty cluster."""

import dataclasses
import json
import shutil
import time
from contextlib import closing
from typing import Any

from driver.options import STANDARD_RATE, Figures, Options
from driver.systems import TenantDb
from harness import Cluster
from harness.load import LoadError, format_event, list_account_names

INCREMENT_COUNT = 3


def read_checksums(cluster: Cluster, names: list[str]) -> dict[tuple[str, str], Any]:
    return {
        (name, database["name"]): (database["position"], database["checksum"])
        for name in names for database in cluster.run_json("account", "show", name)["databases"]
    }


def time_command(cluster: Cluster, *arguments: object) -> float:
    start_time = time.monotonic()
    cluster.run(*arguments, timeout=3600)
    return 1000 * (time.monotonic() - start_time)


def measure_backups(options: Options) -> Figures:
    directory = options.environment.directory
    backup = ["backup", "--output", str(directory / "backup")]
    environment = dataclasses.replace(options.environment, directory=directory / "cluster")
    with closing(TenantDb(environment, options.copies)) as system:
        rate = options.rates[0] if options.rates else options.scale_count(STANDARD_RATE)
        group = options.make_standard_group(system.port, rate=rate)
        options.prepare_groups(system, group)
        report = options.run_load(
            group, event_commands=[format_event(system.cluster, *backup)],
            event_count=1 + INCREMENT_COUNT, duration=0, event_interval=options.seconds,
        )
        system.cluster.run(*backup, timeout=3600)
        figures = {
            "unchanged_backup_ms": time_command(system.cluster, *backup),
            "account_list_ms": time_command(system.cluster, "account", "list"),
        }
        expected = read_checksums(system.cluster, list_account_names(group))
    with closing(TenantDb(environment, options.copies)) as system:
        figures["restore_ms"] = time_command(
            system.cluster, "restore", "--all", "--snapshot", directory / "backup"
        )
        if read_checksums(system.cluster, list_account_names(group)) != expected:
            raise LoadError("the restored checksums differ")
    shutil.rmtree(directory / "backup")
    for name, event in zip(["first", "second"], report["events"]):
        figures[f"{name}_backup_ms"] = event["duration_ms"]
        figures[f"{name}_backup_mb"] = json.loads(event["output"])["bytes"] / 1e6
    clients = report["groups"]["shop"]
    return figures | {
        "stall_max_ms": max(clients["event_stalls_ms"]),
        "p99_ms": clients["event_latency_ms"]["p99"],
        "no_backup_p99_ms": clients["latency_ms"]["p99"],
        "steal_cpus": report["steal_cpus"],
    }
