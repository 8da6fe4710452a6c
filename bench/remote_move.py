"""Repeats the standard move on a running cluster of the servers s0, s1 and s2, and prints JSON.

Run it on s0's machine, so that only the traffic between servers crosses the network.
"""

import argparse
import json
import shlex
import sys
from pathlib import Path

from driver.admin_api import AdminApi
from driver.moves import MOVER_RATE, MOVER_ROW_COUNT, MOVER_TABLE_BYTES, summarize_moves
from driver.options import STANDARD_RATE
from harness.commands import REPOSITORY, make_command
from harness.load import PASSWORD, create_dataset, list_account_names, make_group, run_load


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--cluster", type=Path, required=True, help="the operator's directory")
    add("--moves", type=int, default=200, help="the number of moves")
    add("--connections", type=int, default=32, help="connections of the moving account")
    arguments = parser.parse_args()
    api = AdminApi(arguments.cluster)
    source = {server["name"]: server for server in api.run_command("status")["servers"]}["s0"]
    addresses = [source["sql_address"]]
    groups = [
        make_group(
            "shop", 0, addresses=addresses, account_count=250, database_count=10,
            connection_count=1024, rate=STANDARD_RATE - MOVER_RATE,
        ),
        make_group(
            "mover", 0, addresses=addresses, database_count=40, active_database_count=1,
            row_count=MOVER_ROW_COUNT, archive_bytes=300 * 10**6 - MOVER_TABLE_BYTES,
            workload="transaction", connection_count=arguments.connections, rate=MOVER_RATE,
        ),
    ]
    for name in [name for group in groups for name in list_account_names(group)]:
        api.call_operation(
            source["admin_address"], "account/create", account=name, password=PASSWORD
        )
    create_dataset(*groups)
    move_command = shlex.join([
        sys.executable, "-S", str(REPOSITORY / "bench/move_account.py"), "mover0",
        *make_command("--cluster", arguments.cluster),
    ])
    report = run_load(
        *groups, event_commands=[move_command], event_count=arguments.moves, duration=0
    )
    api.run_command("verify", "mover0")
    print(json.dumps(summarize_moves(report) | {
        f"{name}_{key}": group[key]
        for name, group in report["groups"].items() for key in ("operations_per_second", "errors")
    }))


if __name__ == "__main__":
    main()
