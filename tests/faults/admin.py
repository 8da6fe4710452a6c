"""Operator commands, for a local cluster or one on separate machines."""

import json
import time
from pathlib import Path
from typing import Any

import pymysql

from faults.clients import connect_to_server
from faults.history import DATABASES, AccountState
from harness.commands import CommandError, run_tenantdb
from harness.polling import wait_until

RECOVERY_TIMEOUT_SECONDS = 180


def run_json(cluster_directory: Path, *arguments: object, **options: Any) -> Any:
    return json.loads(
        run_tenantdb("--cluster", cluster_directory, *arguments, "--json", **options).stdout
    )


def wait_until_healthy(cluster_directory: Path) -> None:
    """Waits until every server is ready and every account has all its copies."""
    def is_healthy() -> bool:
        status = run_json(cluster_directory, "status")
        is_ready = all(server["state"] == "ready" for server in status["servers"])
        assert is_ready and not status["degraded_accounts"], status
        return True

    wait_until(
        is_healthy, "the cluster is healthy", RECOVERY_TIMEOUT_SECONDS,
        ignored=(CommandError, AssertionError),
    )


def wait_for_witnesses(cluster_directory: Path) -> None:
    """Waits until each account without a standby has a witness, whose log the archive reaches."""
    def is_protected() -> bool:
        accounts = run_json(cluster_directory, "status")["degraded_accounts"]
        assert all(
            account["witness"] and not account["commits_alone"] and account["archive_gap"] == 0
            for account in accounts
        ), accounts
        return True

    time.sleep(1)  # Until the failure is detected, the records still name the standbys.
    wait_until(
        is_protected, "every account has a second disk", RECOVERY_TIMEOUT_SECONDS,
        ignored=(CommandError, AssertionError, KeyError),
    )


def read_account_state(cluster_directory: Path, address: str, account: str) -> AccountState:
    """Retries while commits with an unknown outcome are still arriving."""
    def read_positions() -> Any:
        return run_json(cluster_directory, "account", "show", account)["databases"]

    def read_stable_state():
        positions = read_positions()
        state = AccountState(
            logs={name: read_log(cluster_directory, account, name) for name in DATABASES},
            tables=read_tables(address, account),
        )
        return state if read_positions() == positions else None

    return wait_until(
        read_stable_state, f"account={account} is readable and idle", RECOVERY_TIMEOUT_SECONDS,
        ignored=(pymysql.OperationalError,),
    )


def read_log(cluster_directory: Path, account: str, database: str) -> list[Any]:
    result = run_tenantdb(
        "--cluster", cluster_directory, "log", "show", f"{account}/{database}", "--json"
    )
    return [json.loads(line) for line in result.stdout.splitlines()]


def read_tables(address: str, account: str) -> Any:
    def read_rows(table: str) -> list[Any]:
        with connection.cursor(pymysql.cursors.DictCursor) as cursor:
            cursor.execute(f"SELECT * FROM {table}")
            return [
                {column: None if value is None else str(value) for column, value in row.items()}
                for row in cursor.fetchall()
            ]

    with connect_to_server(address, account, timeout=120) as connection:
        return {
            "shop": {"counters": read_rows("shop.counters"), "events": read_rows("shop.events")},
            "ledger": {"events": read_rows("ledger.events")},
        }
