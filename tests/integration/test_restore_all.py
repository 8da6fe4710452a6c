"""The options of `restore --all`, and its effect on a cluster that already has accounts."""

import re
from datetime import datetime, timedelta, timezone

import pymysql
import pytest

from harness import Account, CommandError, query_rows, wait_until
from harness.archive import (create_packed_shop, create_shop, hide_archive, insert_row, read_ids,
                             read_problems, restore_all, wait_until_archived)
from harness.commands import get_build_directory
from test_archived_accounts import SETTINGS, format_current_time, get_url, restore_lost_account
from test_restored_events import wait_for_due_events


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


@pytest.mark.parametrize("is_dropped_then", [False, True])
def test_earlier_time_leaves_an_undropped_account_alone(make_cluster, is_dropped_then):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(cluster)
    live_time = format_current_time()
    cluster.run("account", "drop", "acme")
    wait_until_archived(cluster)
    target_time = format_current_time() if is_dropped_then else live_time
    cluster.run("account", "undrop", "acme", "--as", "renamed")
    wait_until_archived(cluster)
    assert restore_all(cluster, get_url(cluster), "--to-time", target_time) == {
        "renamed": "already_restored"}
    assert not any(cluster.directory.glob("archive/accounts/*/superseded-*"))


def test_time_before_a_purged_lost_account_is_refused(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, settings=SETTINGS)
    account = create_packed_shop(cluster, "s1")
    target_time = format_current_time()
    restore_lost_account(cluster, account)
    (lost,) = cluster.run_json("account", "dropped")["accounts"]
    cluster.run("account", "drop", lost["name"], "--purge")
    wait_until_archived(cluster)
    target = make_cluster(server_count=1)
    with pytest.raises(CommandError, match="account=acme.*from before its loss has been purged"):
        restore_all(target, get_url(cluster), "--to-time", target_time)
    assert restore_all(target, get_url(cluster)) == {"acme": "restored"}


@pytest.mark.parametrize("origin", ["swap", "cluster_restore", "copy", "later_original"])
def test_time_before_a_restore_without_its_original(make_cluster, origin):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    earlier_time = format_current_time()
    create_packed_shop(cluster)
    target_time = earlier_time if origin == "later_original" else format_current_time()
    if origin == "cluster_restore":
        url, cluster = get_url(cluster), make_cluster(server_count=1, settings=SETTINGS)
        restore_all(cluster, url)
    else:
        cluster.run("restore", "copy", "--from-account", "acme")
        cluster.run("account", "drop", "acme", "--purge")
        if origin != "copy":
            cluster.run("restore", "acme", "--from-account", "copy")
    wait_until_archived(cluster)
    target = make_cluster(server_count=1)
    if origin in ("copy", "later_original"):
        assert restore_all(target, get_url(cluster), "--to-time", target_time) == {}
        return
    with pytest.raises(CommandError, match="account=acme: .*lacks its original") as error:
        restore_all(target, get_url(cluster), "--to-time", target_time)
    assert "account=copy" not in str(error.value)
    earliest_time = re.search(r"with --to-time (\S+?Z)", str(error.value))[1]
    assert restore_all(target, get_url(cluster), "--to-time", earliest_time)["acme"] == "restored"


@pytest.mark.parametrize("command, expected", [("drop", "restored_as_dropped"),
                                               ("undrop", "restored")])
def test_change_of_name_during_an_outage_keeps_its_time(make_cluster, command, expected):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(cluster)
    if command == "undrop":
        cluster.run("account", "drop", "acme")
        wait_until_archived(cluster)
    earlier_time = format_current_time()
    with hide_archive(cluster):
        cluster.run("account", command, "acme")
        target_time = format_current_time()
        wait_until(lambda: read_problems(cluster), "the server has noticed the outage")
    wait_until_archived(cluster)
    cluster.stop(force=True)
    states = [restore_all(make_cluster(server_count=1), get_url(cluster), "--to-time", time)
              for time in (earlier_time, target_time)]
    assert [list(state.values()) == [expected] for state in states] == [False, True], states


def test_time_that_a_wrong_clock_makes_ambiguous_is_refused(make_cluster, monkeypatch):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    account = create_packed_shop(cluster)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(get_build_directory() / "libtenantdb-clock-offset.so"))
        cluster.servers[0].restart()
    insert_row(account, 2)
    cluster.servers[0].restart()
    insert_row(account, 3)
    target_time = format_current_time()
    wait_until_archived(cluster)
    with pytest.raises(CommandError, match="account=acme: a server's clock was wrong"):
        restore_all(make_cluster(server_count=1), get_url(cluster), "--to-time", target_time)


def test_uncommitted_fragments_do_not_end_an_event(make_cluster):
    cluster = make_cluster(server_count=1, settings=SETTINGS | {
        "storage.min_staged_size": "1MiB", "archive.segment_size": "4KiB",
        "archive.pack_age": "100ms"})
    account = create_packed_shop(cluster)
    with account.connect() as connection:
        # The lock keeps the run from committing, so it is due in the restored account.
        query_rows(connection, "DO GET_LOCK('gate', 0)")
        query_rows(connection, "CREATE EVENT shop.e ON SCHEDULE AT NOW() + INTERVAL 1 SECOND"
                   " DO BEGIN DO GET_LOCK('gate', 600); INSERT INTO t (id) VALUES (2); END")
        wait_for_due_events(account)
        sequence = account.get_status()["sequence"]
        account.execute("INSERT INTO shop.t VALUES "
                        + ", ".join(f"({index}, REPEAT('x', 500000))" for index in range(10, 30)))
        wait_until_archived(cluster)
        wait_until(lambda: not any(cluster.directory.glob("archive/packs/*/*")))
        cluster.stop(force=True)
    # What remains is an archive whose lag includes the transaction's commit.
    *earlier_paths, last_path = sorted(cluster.directory.glob("archive/accounts/*/commits-*"))
    assert int(earlier_paths[-1].name.split("-")[1], 16) > sequence
    for path in [last_path, *cluster.directory.glob("archive/states/*/*")]:
        path.unlink()

    target = make_cluster(server_count=1)
    restore_all(target, get_url(cluster))
    wait_for_due_events(Account(target, "acme", account.password))
    wait_until(lambda: read_ids(target, "acme") == [1, 2], "the event has run", timeout=30)
