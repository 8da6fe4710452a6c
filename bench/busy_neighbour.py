"""Moves 30 accounts to the server that a neighbour's commits fill a link of 100 Mbit/s to.

Requires: root, under `unshare --net`.
"""

import argparse
import itertools
import signal
import tempfile
import time
from contextlib import closing
from pathlib import Path

from driver.link_limits import count_dropped_packets, limit_links, start_servers_in_groups
from faults.partitions import enable_private_loopback
from full_link import (SETTINGS, Writer, create_account, list_reactions, wait_for_all_copies,
                       wait_for_moves)
from harness import Cluster

ACCOUNT_COUNT = 30
NEIGHBOUR_CONNECTION_COUNT = 8
COMMIT_INTERVAL = 0.15


def run_moves(cluster: Cluster, queue_bytes: int) -> None:
    start_servers_in_groups(cluster)
    cluster.run("drain", "s2")
    accounts = [create_account(cluster, f"shop{index}", [10_000]) for index in range(ACCOUNT_COUNT)]
    wait_for_all_copies(cluster, 60)
    cluster.run("drain", "s2", "--cancel")
    neighbours = (create_account(cluster, f"busy{index}", [200_000] * NEIGHBOUR_CONNECTION_COUNT)
                  for index in itertools.count())
    neighbour = next(account for account in neighbours if account.get_status()["standby"] == "s2")
    limit_links(len(cluster.servers), 100, queue_bytes)
    log_lengths = [len(server.read_log()) for server in cluster.servers]
    now = time.monotonic()
    writers = [Writer(account, 0, now + index * COMMIT_INTERVAL / ACCOUNT_COUNT, COMMIT_INTERVAL)
               for index, account in enumerate(accounts)]
    busy_writers = [Writer(neighbour, index, now, 0) for index in range(NEIGHBOUR_CONNECTION_COUNT)]
    for writer in writers + busy_writers:
        writer.start()
    time.sleep(3)
    start_time = time.monotonic()
    moves = wait_for_moves([cluster.spawn("move", account.name, "--to", "s2", "--json")
                            for account in accounts], timeout=100)
    for writer in writers + busy_writers:
        writer.stop_event.set()
    print(f"completed_moves={len(moves)} seconds={time.monotonic() - start_time:.0f}"
          f" role_changes={len(list_reactions(cluster, log_lengths))}"
          f" max_commit_seconds={max(writer.max_latency for writer in writers):.2f}"
          f" dropped_packets={count_dropped_packets()}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--queue-kilobytes", type=int, default=150, help="of each link")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Unwinding stops the servers.
    enable_private_loopback()
    with tempfile.TemporaryDirectory() as directory, closing(
        Cluster(Path(directory) / "cluster", gateway_count=1, settings=SETTINGS)
    ) as cluster:
        run_moves(cluster, 1000 * arguments.queue_kilobytes)


if __name__ == "__main__":
    main()
