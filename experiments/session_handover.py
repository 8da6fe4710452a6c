"""Measures what idle and busy connections add to the write stall of a move to the standby.

Usage: PYTHONPATH=tests /usr/bin/python3 experiments/session_handover.py [MOVE_COUNT]
"""

import resource
import statistics
import sys
import tempfile
from contextlib import ExitStack, closing
from pathlib import Path

from harness import Account, Cluster
from harness.load import (
    PASSWORD, create_accounts, create_dataset, format_event, make_group, run_load
)

# Idle connections, writing connections, and writes per second (0 for a closed loop).
LOADS = [(0, 32, 3000), (1000, 32, 3000), (0, 1000, 3000), (0, 1000, 0)]


def measure_stalls(cluster: Cluster, entry: str, idle_count: int, count: int, rate: int) -> str:
    """Half of the idle connections have an open transaction."""
    account = Account(cluster, "shop0", PASSWORD)
    port = cluster.get_member(entry).sql_port
    group = make_group("shop", port, connection_count=count, rate=rate)
    moves = [format_event(cluster, "move", "shop0", "--to", server) for server in ["s1", "s0"]]
    with ExitStack() as stack:
        for index in range(idle_count):
            connection = stack.enter_context(account.connect(server=entry))
            if index % 2 == 0:
                connection.begin()
        report = run_load(
            group, duration=1, event_count=int(sys.argv[1]) if len(sys.argv) > 1 else 20,
            event_interval=0.25, event_commands=moves, has_idle_windows=True,
        )["groups"]["shop"]
    stalls = report["event_stalls_ms"]
    return (
        f"median={statistics.median(stalls):.1f} max={max(stalls):.1f} "
        f"without_move={statistics.median(report['idle_stalls_ms']):.1f} errors={report['errors']}"
    )


def main() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    settings = {"threads": 4, "limits.connections": 2000}
    with tempfile.TemporaryDirectory() as directory, closing(
        Cluster(Path(directory), server_count=2, gateway_count=1, settings=settings)
    ) as cluster:
        cluster.start()
        group = make_group("shop", cluster.servers[0].sql_port)
        create_accounts(cluster, group)
        create_dataset(group)
        for entry in ["s0", "g0"]:
            for load in LOADS:
                print(entry, load, "stall_ms:", measure_stalls(cluster, entry, *load), flush=True)


if __name__ == "__main__":
    main()
