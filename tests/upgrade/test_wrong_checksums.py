"""The remedy of docs/operations.md for checksums that are wrong on every copy."""

import tarfile

import pytest

from harness import NO_ARCHIVE, Account, wait_until
from harness.archive import wait_until_archived
from upgrade.contents import PASSWORD
from upgrade.wrong_checksums import ARCHIVE_PATH

TABLE_NAMES = ["entries", "prices", "new_prices"]


def format_renames(source, destination):
    return "RENAME TABLE " + ", ".join(
        f"{source}.{name} TO {destination}.{name}" for name in TABLE_NAMES)


@pytest.mark.parametrize("archive_state", ["absent", "kept", "erased"])
def test_documented_remedy_repairs_wrong_checksums(make_cluster, archive_state):
    settings = NO_ARCHIVE if archive_state == "absent" else {"archive.upload_interval": "50ms"}
    cluster = make_cluster(server_count=2, settings=settings, start=False)
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(cluster.directory)
    cluster.start()
    account = Account(cluster, "acme", PASSWORD)
    account.execute("SELECT * FROM shop.entries")
    wait_until(lambda: account.get_status()["standby"])
    assert cluster.run("verify", "acme", check=False).returncode == 1
    wait_until(lambda: ["damaged"] == [
        row["problem"] for row in cluster.run_json("status")["degraded_accounts"]])

    account.execute(
        "CREATE DATABASE scratch", format_renames("shop", "scratch"), "DROP DATABASE shop",
        "CREATE DATABASE shop", format_renames("scratch", "shop"), "DROP DATABASE scratch")
    discard = ["log", "discard", "acme", "--accept-history-loss"]
    if archive_state == "kept":
        wait_until_archived(cluster)  # `verify` then replays the wrong commits from the archive.
    if archive_state == "erased":
        cluster.run(*discard, "--archive")
        wait_until_archived(cluster)
    else:
        cluster.run(*discard)
        account.move_to(account.get_status()["standby"])
        cluster.run(*discard)

    account.verify()
    wait_until(lambda: not cluster.run_json("status")["degraded_accounts"])
    assert account.execute("SELECT id, amount FROM shop.entries FORCE INDEX (amount)") == [(1, 7)]
    assert account.execute("SELECT COUNT(*) FROM shop.new_prices") == [(5000,)]
