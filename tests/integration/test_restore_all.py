"""The options of `restore --all`, and its effect on a cluster that already has accounts."""

from datetime import datetime, timedelta, timezone

import pymysql
import pytest

from harness import CommandError
from harness.archive import (create_packed_shop, create_shop, read_ids, restore_all,
                             wait_until_archived)
from test_archived_accounts import SETTINGS, format_current_time, get_url


def test_draining_server_gets_no_account(make_cluster):
    source = make_cluster(server_count=1, settings=SETTINGS)
    names = [create_shop(source, f"shop{index}").name for index in range(4)]
    wait_until_archived(source)
    target = make_cluster(server_count=3, copies=1)
    for server in ("s0", "s2"):
        target.run("drain", server)
    assert restore_all(target, get_url(source)) == dict.fromkeys(names, "restored")


def test_target_time_is_a_time_of_day_but_not_in_the_future(make_cluster):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    assert restore_all(cluster, get_url(cluster), "--to-time", "00:00 UTC") == {}
    future_time = datetime.now(timezone.utc) + timedelta(hours=1)
    with pytest.raises(CommandError, match="it is in the future"):
        restore_all(cluster, get_url(cluster), "--to-time", future_time.isoformat())


def test_earlier_time_does_not_undo_a_drop_that_the_cluster_has(make_cluster):
    source = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(source)
    target_time = format_current_time()
    dropped_name = source.run_json("account", "drop", "acme")["kept_as"]
    wait_until_archived(source)
    target = make_cluster(server_count=1)
    assert restore_all(target, get_url(source)) == {dropped_name: "restored_as_dropped"}
    for cluster in (source, target):
        assert restore_all(cluster, get_url(source), "--to-time", target_time) == {
            dropped_name: "already_restored"}


def test_login_that_another_account_holds_is_reported_until_it_is_free(make_cluster):
    source = make_cluster(server_count=1, settings=SETTINGS)
    account = create_packed_shop(source)
    account.execute("GRANT SELECT ON shop.* TO app IDENTIFIED BY 'test-password'")
    wait_until_archived(source)
    target = make_cluster(server_count=1)
    other = create_shop(target, "other")
    other.execute("CREATE USER app IDENTIFIED BY 'other-password'")
    with pytest.raises(CommandError, match="account=acme: .*app"):
        restore_all(target, get_url(source))
    with pytest.raises(pymysql.OperationalError, match="Access denied"):
        read_ids(target, "app")
    other.execute("DROP USER app")
    assert restore_all(target, get_url(source)) == {"acme": "already_restored"}
    assert read_ids(target, "app") == [1]


def test_idle_account_without_its_only_manifest_is_refused(make_cluster):
    source = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(source)
    source.run("log", "discard", "acme", "--archive", "--accept-history-loss")
    wait_until_archived(source)
    source.stop()
    for pattern in ("accounts/*/snapshot-*", "states/*/*"):
        for path in source.directory.glob(f"archive/{pattern}"):
            path.unlink()
    with pytest.raises(CommandError, match="account_id=.*its snapshot is missing"):
        restore_all(make_cluster(server_count=1), get_url(source))
