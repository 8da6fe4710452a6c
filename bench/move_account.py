"""Moves an account off s0 to a server without a copy of it, or else back to s0.

Usage: move_account.py ACCOUNT TENANTDB_COMMAND...
"""

import json
import os
import subprocess
import sys


def main(account: str, *command: str) -> None:
    placement = json.loads(
        subprocess.check_output([*command, "account", "show", account, "--placement", "--json"])
    )
    destination = "s0"
    if placement["server"] == "s0":
        destination = "s2" if placement["standby"] == "s1" else "s1"
    os.execv(command[0], [*command, "move", account, "--to", destination, "--json"])


if __name__ == "__main__":
    main(*sys.argv[1:])
