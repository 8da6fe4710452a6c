"""A data directory that an earlier release left in the middle of a history fetch."""

import tarfile
from pathlib import Path

from harness import wait_until
from upgrade.contents import ACCOUNT_NAMES


def test_status_shows_missing_history_until_the_source_returns(make_cluster):
    cluster = make_cluster(server_count=3, copies=1, start=False)
    with tarfile.open(Path(__file__).with_name("f901cce-history-fetch.tar.xz")) as archive:
        archive.extractall(cluster.directory)

    def list_problems():
        accounts = cluster.run_json("status")["degraded_accounts"]
        return [row["problem"] for row in accounts if row["name"] == ACCOUNT_NAMES[1]]

    cluster.etcd_members[0].start()
    cluster.servers[0].start()
    wait_until(lambda: list_problems() == ["missing_history"])
    cluster.start()
    wait_until(lambda: not list_problems())
