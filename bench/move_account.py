"""Moves accounts off s0 to a server without a copy of them, or else back to s0, all at once.

Usage: move_account.py ACCOUNT[,ACCOUNT...] TENANTDB_COMMAND...
"""

import json
import subprocess
import sys


def choose_destination(account: str, command: list[str]) -> str:
    placement = json.loads(
        subprocess.check_output([*command, "account", "show", account, "--placement", "--json"])
    )
    if placement["server"] != "s0":
        return "s0"
    return "s2" if placement["standby"] == "s1" else "s1"


def move_accounts(accounts: list[str], command: list[str]) -> int:
    destinations = [choose_destination(account, command) for account in accounts]
    processes = [
        subprocess.Popen([*command, "move", account, "--to", destination, "--json"])
        for account, destination in zip(accounts, destinations)
    ]
    return max(abs(process.wait()) for process in processes)


if __name__ == "__main__":
    sys.exit(move_accounts(sys.argv[1].split(","), sys.argv[2:]))
