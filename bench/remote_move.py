"""Repeats the standard move on a running cluster of the servers s0, s1 and s2.

Run it on s0's machine, so that only the traffic between servers crosses the network. It prints one
line of JSON for each round.
"""

import argparse
import json
import shlex
import sys
from pathlib import Path
from typing import Any

from driver.admin_api import AdminApi
from driver.moves import MOVER_RATE, MOVER_ROW_COUNT, MOVER_TABLE_BYTES, summarize_moves
from driver.options import STANDARD_RATE
from harness.commands import REPOSITORY, make_command
from harness.load import PASSWORD, Group, create_dataset, list_account_names, make_group, run_load


def create_group(api: AdminApi, name: str, **fields: Any) -> Group:
    source = {server["name"]: server for server in api.run_command("status")["servers"]}["s0"]
    group = make_group(name, 0, addresses=[source["sql_address"]], **fields)
    for account in list_account_names(group):
        api.call_operation(
            source["admin_address"], "account/create", account=account, password=PASSWORD
        )
    create_dataset(group)
    return group


def measure_round(api: AdminApi, neighbours: Group, arguments: argparse.Namespace) -> Any:
    mover = create_group(
        api, "mover", database_count=40, active_database_count=1, row_count=MOVER_ROW_COUNT,
        archive_bytes=300 * 10**6 - MOVER_TABLE_BYTES, workload="transaction",
        connection_count=arguments.connections, rate=MOVER_RATE,
    )
    move_command = shlex.join([
        sys.executable, "-S", str(REPOSITORY / "bench/move_account.py"), "mover0",
        *make_command("--cluster", arguments.cluster),
    ])
    report = run_load(
        neighbours, mover, event_commands=[move_command], event_count=arguments.moves, duration=0
    )
    api.run_command("verify", "mover0")
    api.run_command("account", "drop", "mover0")
    return summarize_moves(report) | {
        f"{name}_{key}": group[key] for name, group in report["groups"].items()
        for key in ("operations_per_second", "errors", "event_stalls_ms")
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--cluster", type=Path, required=True, help="the operator's directory")
    add("--rounds", type=int, default=8, help="each has a new account, since its history grows")
    add("--moves", type=int, default=10, help="moves per round")
    add("--connections", type=int, default=32, help="connections of the moving account")
    arguments = parser.parse_args()
    api = AdminApi(arguments.cluster)
    neighbours = create_group(
        api, "shop", account_count=250, database_count=10, connection_count=1024,
        rate=STANDARD_RATE - MOVER_RATE,
    )
    for _ in range(arguments.rounds):
        print(json.dumps(measure_round(api, neighbours, arguments)), flush=True)


if __name__ == "__main__":
    main()
