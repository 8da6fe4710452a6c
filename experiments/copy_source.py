"""Compares a busy account's stall while its owner, or its standby, sends another account's tables.

That bounds what a move could gain by copying from the standby; see journal/stall-causes.md.
Usage: PYTHONPATH=tests:bench copy_source.py CLUSTER_DIRECTORY, for an empty cluster of s0 to s2.
"""

import shlex
import statistics
import sys
from pathlib import Path

from driver.remote_moves import prepare_groups
from harness.commands import make_command, run_tenantdb
from harness.load import make_group, run_load


def main(directory: Path) -> None:
    def format_move(account: str, server: str) -> str:
        return shlex.join(make_command("--cluster", directory, "move", account, "--to", server))

    busy = make_group(
        "busy", 0, row_count=5000, workload="transaction", connection_count=64, rate=600
    )
    idle = make_group("idle", 0, account_count=2, archive_bytes=300 * 10**6)
    # Every standby is then on s1.
    run_tenantdb("--cluster", directory, "drain", "s2")
    prepare_groups(directory, busy, idle)
    run_tenantdb("--cluster", directory, "drain", "s2", "--cancel")
    run_tenantdb("--cluster", directory, "move", "idle1", "--to", "s1")
    for account in ["idle0", "idle1"]:
        run_tenantdb("--cluster", directory, "log", "discard", account, "--accept-history-loss")
    moves = [("idle0", "s2"), ("idle0", "s0"), ("idle1", "s2"), ("idle1", "s1")]
    report = run_load(
        busy, duration=0, event_count=48, event_commands=[format_move(*move) for move in moves]
    )
    for sender, first_index in [("owner", 0), ("standby", 2)]:
        stalls = report["groups"]["busy"]["event_stalls_ms"][first_index::4]
        durations = [event["duration_ms"] for event in report["events"][first_index::4]]
        print(
            f"sender={sender} stall_p50_ms={statistics.median(stalls):.1f}",
            f"stall_max_ms={max(stalls):.1f} duration_p50_ms={statistics.median(durations):.0f}",
        )


if __name__ == "__main__":
    main(Path(sys.argv[1]))
