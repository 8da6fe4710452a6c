"""An account that `restore --all` of 0.4.0, which is $OLD_TENANTDB, has created."""

import shutil

import pymysql
import pytest

from harness import Account
from harness.archive import create_packed_shop, restore_all, wait_until_archived
from integration.test_archived_accounts import SETTINGS, format_current_time, get_url
from upgrade.test_rolling_upgrade import OLD_BUILD_DIRECTORY, pytestmark  # noqa: F401


@pytest.mark.parametrize("has_snapshot, has_common_commit", [
    (False, True), (True, True),
    pytest.param(True, False, marks=pytest.mark.xfail(
        strict=True, raises=pymysql.OperationalError,
        reason="journal/bugs/restore_all_revives_password_of_unmarked_successor.md"))])
def test_time_before_a_loss_has_the_successors_password(
        make_cluster, monkeypatch, has_snapshot, has_common_commit):
    with monkeypatch.context() as patch:
        patch.setenv("TENANTDB_BUILD", OLD_BUILD_DIRECTORY)
        cluster = make_cluster(server_count=2, copies=1, settings=SETTINGS)
        create_packed_shop(cluster, "s1")
        for command in ("drop", "undrop") if has_snapshot else ():
            cluster.run("account", command, "acme")
            wait_until_archived(cluster)
        time_before_loss = format_current_time()
        cluster.servers[1].kill()
        shutil.rmtree(cluster.servers[1].data_directory)
        cluster.servers[1].start()
        cluster.run("drain", "s1", "--cancel")
        cluster.run("account", "drop", "acme")
        assert restore_all(cluster, get_url(cluster)) == {"acme": "restored"}
        wait_until_archived(cluster)  # A later first snapshot would omit the common commit.
        cluster.run("account", "password", "acme", "--password", "replacement")
        if not has_common_commit:
            cluster.run("log", "discard", "acme", "--archive", "--accept-history-loss")
        wait_until_archived(cluster)
        cluster.stop()
    for arguments in ([], ["--to-time", time_before_loss]):
        target = make_cluster(server_count=1)
        # A successor whose history begins with a snapshot is a problem for an earlier time.
        target.run("restore", "--all", "--archive", get_url(cluster), *arguments,
                   check=not (has_snapshot and arguments))
        assert Account(target, "acme", "replacement").execute("SELECT id FROM shop.t") == [(1,)]
