"""Expiry and purges free an archive whose volume is full."""

import os
import subprocess
from contextlib import suppress

import pytest

from harness import wait_until
from harness.archive import create_shop, insert_row, read_problems, wait_until_archived

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")


@pytest.fixture
def directory(tmp_path):
    (path := tmp_path / "archive").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", path], check=True)
    yield path
    subprocess.run(["umount", "--lazy", path], check=True)


@pytest.mark.parametrize("cause", ["expiry", "purge"])
def test_full_volume_is_freed(directory, make_cluster, cause):
    cluster = make_cluster(server_count=1, settings={
        "archive.url": f"file://{directory}", "archive.upload_interval": "100ms",
        "archive.pack_age": "200ms"})
    account = create_shop(cluster, "acme")
    account.execute("INSERT INTO shop.t VALUES (1, CONCAT_WS('', "
                    + ", ".join(["HEX(RANDOM_BYTES(1024))"] * 200) + "))", "DELETE FROM shop.t")
    for command in ("drop", "undrop"):  # Each uploads a snapshot.
        cluster.run("account", command, "acme")
        wait_until_archived(cluster)
    wait_until(lambda: not any(directory.glob("packs/*/*")))
    server = cluster.servers[0]
    server.terminate()
    segment_paths = list(directory.glob("accounts/*/commits-*"))
    with suppress(OSError), open(directory / "filler", "wb", buffering=0) as filler:
        while True:
            filler.write(bytes(4096))
    if cause == "expiry":
        server.configure({"change_log.retention_age": "4s", "change_log.min_age": "0s"})
    server.start()
    insert_row(account, 2)
    if cause == "purge":
        wait_until(lambda: "No space" in read_problems(cluster))
        cluster.run("account", "drop", "acme", "--purge")
    wait_until(lambda: not any(path.exists() for path in segment_paths), "the segments are deleted")
    wait_until_archived(cluster)
