"""An old account, a cold destination and a large working set for the move benchmarks."""

import math
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Iterator

from driver.disk import EVICTION_INTERVAL_SECONDS, evict_table_files
from driver.options import Options
from harness import Account, Cluster, wait_until
from harness.background import run_in_background
from harness.load import Group

READ_RATE = 4000
# A copy includes all younger commits.
OMITTED_AGE_SECONDS = 5


def grow_history(account: Account, mover: Group, history_ratio: float) -> None:
    """Rewrites the random rows until the change logs are `history_ratio` times the tables."""
    status = account.get_status()

    def rewrite_rows(database: dict[str, str]) -> None:
        account.execute(
            f"UPDATE {database['name']}.archive SET payload = RANDOM_BYTES(LENGTH(payload))")

    # Loading has logged each row once, and a rewrite logs two images of it.
    missing_bytes = (history_ratio - 1) * status["data_bytes"]
    if missing_bytes > 0 and mover["archive_bytes"] < 10**6:
        raise ValueError("--history-ratio needs --mover-megabytes above 80")
    with ThreadPoolExecutor(4) as executor:
        for _ in range(math.ceil(missing_bytes / (2 * mover["archive_bytes"]))):
            list(executor.map(rewrite_rows, status["databases"]))


def wait_for_archive(options: Options, cluster: Cluster) -> None:
    """Lets the archive take the loaded rows, which a copy would otherwise have to include."""
    server = cluster.servers[0]
    wait_until(
        lambda: not server.read_metrics().get("tenantdb_archive_lag_seconds"), timeout=3600)
    time.sleep(OMITTED_AGE_SECONDS * min(1, options.scale))


def make_reader_groups(options: Options, mover: Group) -> list[Group]:
    """Returns the clients that read the mover's working set, if it has one."""
    working_set_bytes = options.scale_count(options.working_set_megabytes * 10**6)
    return [] if not options.working_set_megabytes else [mover | {
        "name": "reader", "account_prefix": mover["name"], "workload": "point_read",
        "archive_bytes": min(working_set_bytes, mover["archive_bytes"]), "think_time": 0,
        "active_database_count": 0, "rate": options.scale_count(READ_RATE),
    }]


def list_account_ids(cluster: Cluster) -> set[str]:
    directory = cluster.servers[0].data_directory / "accounts"
    return {name.partition("-")[0] for name in os.listdir(directory)}


@contextmanager
def evict_accounts(cluster: Cluster, account_ids: set[str]) -> Iterator[None]:
    """Keeps the table files of these accounts out of the page cache, on every server."""
    def evict_until_stopped(stop_event: threading.Event) -> None:
        while account_ids and not stop_event.wait(EVICTION_INTERVAL_SECONDS):
            for server in cluster.servers:
                for name in os.listdir(server.data_directory / "accounts"):
                    if name.partition("-")[0] in account_ids:
                        evict_table_files(server.data_directory / "accounts" / name / "engine")

    with run_in_background(evict_until_stopped):
        yield
