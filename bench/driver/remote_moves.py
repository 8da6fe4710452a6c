"""The benchmarks of moves.py on a running, empty cluster, whose servers are s0, s1 and s2."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from driver.moves import (
    make_drained_group, make_mover_group, make_neighbour_group, run_drain, run_moves,
    summarize_moves,
)
from driver.options import Figures, Options
from harness.commands import run_tenantdb
from harness.load import PASSWORD, Group, create_dataset, list_account_names


def prepare_groups(cluster_directory: Path, *groups: Group) -> None:
    """Creates the accounts on s0, and points `groups` to it."""
    status = json.loads(run_tenantdb("--cluster", cluster_directory, "status", "--json").stdout)
    addresses = [server["sql_address"] for server in status["servers"] if server["name"] == "s0"]

    def create_account(name: str) -> None:
        run_tenantdb(
            "--cluster", cluster_directory, "account", "create", name, "--server", "s0",
            "--password", PASSWORD,
        )

    for group in groups:
        group["addresses"] = addresses
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(create_account, list_account_names(group)))
    create_dataset(*groups)


def measure_remote_moves(options: Options, cluster_directory: Path) -> Figures:
    neighbours, mover = make_neighbour_group(options, 0), make_mover_group(options, 0)
    prepare_groups(cluster_directory, neighbours, mover)
    report = run_moves(options, cluster_directory, neighbours, mover)
    run_tenantdb("--cluster", cluster_directory, "verify", "mover0", timeout=3600)
    return summarize_moves(report)


def measure_remote_drain(options: Options, cluster_directory: Path) -> Figures:
    group = make_drained_group(options, 0)
    prepare_groups(cluster_directory, group)
    return run_drain(options, cluster_directory, group)
