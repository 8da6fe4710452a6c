"""A `log discard` that overtakes the writing of segments."""

import fcntl
import signal

import pytest

from harness import wait_until
from harness.archive import create_packed_shop, insert_row, read_problems

SEGMENT_SIZE = 64 << 10


@pytest.mark.parametrize("is_discard_repeated", [False, True])
def test_discard_during_a_segment_upload_causes_no_gap(make_cluster, is_discard_repeated):
    cluster = make_cluster(server_count=1, settings={
        "archive.upload_interval": "100ms", "archive.segment_size": SEGMENT_SIZE})
    archive_directory = cluster.directory / "archive"
    account = create_packed_shop(cluster)
    cluster.run("log", "discard", "acme", "--accept-history-loss")

    with open(max(archive_directory.glob("packs/s0/*"))) as pack:
        # The lease suspends the owner when it reads the discarded commits for a segment.
        fcntl.fcntl(pack, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(pack, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        insert_row(account, 2, SEGMENT_SIZE)
        wait_until(lambda: fcntl.fcntl(pack, fcntl.F_GETLEASE) != fcntl.F_WRLCK,
                   "the owner opens the pack")
        if is_discard_repeated:
            cluster.run("log", "discard", "acme", "--accept-history-loss")
    sequence = account.read_change_log("shop")[-1]["sequence"]
    segment_pattern = f"accounts/*/commits-{sequence:016x}-*"
    wait_until(lambda: read_problems(cluster) or any(archive_directory.glob(segment_pattern)),
               "the upload has ended")
    assert read_problems(cluster) == ""
