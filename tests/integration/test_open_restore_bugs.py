"""Restores must return no outdated state and no false error."""

import fcntl
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

import pymysql
import pytest
from pymysql.constants import ER

from harness import Account, query_rows, wait_until
from harness.archive import (create_packed_shop, create_shop, damage_object, hide_archive,
                             insert_row, read_ids, read_problems, restore_all, wait_until_archived)
from test_archived_accounts import remove_successor_log, restore_lost_account
from test_restored_events import wait_for_due_events

SETTINGS = {"archive.upload_interval": "100ms"}
GRANT_STATEMENT = "GRANT SELECT ON shop.* TO app IDENTIFIED BY 'test-password'"


def list_objects(cluster, pattern):
    return set((cluster.directory / "archive").glob(pattern))


def upload_snapshot(cluster, command):
    """Runs `account drop` or `account undrop`, and returns the manifests that it has added."""
    earlier_paths = list_objects(cluster, "accounts/*/snapshot-*")
    cluster.run("account", command, "acme")
    paths = wait_until(lambda: list_objects(cluster, "accounts/*/snapshot-*") - earlier_paths)
    wait_until_archived(cluster)
    return paths


def wait_for_segments(cluster):
    wait_until_archived(cluster)
    wait_until(lambda: not list_objects(cluster, "packs/*/*"), "segments have replaced the packs")


def run_restore(target, archive_directory, *arguments):
    return target.run("restore", "--all", "--archive", f"file://{archive_directory}", *arguments,
                      check=False)


@pytest.mark.parametrize("fault, has_later_commit, has_name_records", [
    (None, True, False), ("damaged", True, False), ("missing", True, False),
    ("damaged", False, False), ("damaged", False, True), ("missing", False, True),
    ("missing", False, False)])
def test_undropped_account_is_restored_live_or_refused(make_cluster, fault, has_later_commit,
                                                       has_name_records):
    """An archive of release 0.4.0 has no name records."""
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    account = create_packed_shop(cluster)
    upload_snapshot(cluster, "drop")
    manifest_paths = upload_snapshot(cluster, "undrop")
    if has_later_commit:
        insert_row(account, 2)
    target_time = datetime.now(timezone.utc).isoformat()
    insert_row(account, 3)
    wait_until_archived(cluster)
    # A state from before `target_time` would supply the name.
    state_paths = list_objects(cluster, "states/*/*")
    cluster.servers[0].restart()
    insert_row(account, 4)
    wait_until(lambda: list_objects(cluster, "states/*/*") - state_paths, "a later state exists")
    wait_until_archived(cluster)
    cluster.stop()
    for path in manifest_paths:
        if fault == "damaged":
            damage_object(path)
        elif fault == "missing":
            path.unlink()
    for path in [] if has_name_records else list_objects(cluster, "accounts/*/name-*"):
        path.unlink()

    target = make_cluster(server_count=1)
    result = run_restore(target, cluster.directory / "archive", "--to-time", target_time)
    assert "restored_as_dropped" not in result.stdout
    if has_later_commit or has_name_records:
        assert read_ids(target, "acme") == ([1, 2] if has_later_commit else [1])
    else:
        assert result.returncode != 0
        assert "account=acme" in result.stderr and "may record its undrop" in result.stderr


@pytest.mark.xfail(
    strict=True, raises=AssertionError,
    reason="journal/bugs/missing_undrop_manifest_restores_idle_account_as_dropped.md")
def test_missing_undrop_manifest_before_a_later_snapshot(make_cluster):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(cluster)
    upload_snapshot(cluster, "drop")
    manifest_paths = upload_snapshot(cluster, "undrop")
    target_time = datetime.now(timezone.utc).isoformat()
    upload_snapshot(cluster, "drop")
    upload_snapshot(cluster, "undrop")
    cluster.stop()
    for path in (manifest_paths | list_objects(cluster, "accounts/*/name-*") |
                 list_objects(cluster, "states/*/*")):
        path.unlink()
    result = run_restore(
        make_cluster(server_count=1), cluster.directory / "archive", "--to-time", target_time)
    assert "restored_as_dropped" not in result.stdout


OUTAGE_BUG = pytest.mark.xfail(strict=True, raises=AssertionError,
                               reason="journal/bugs/restore_all_misses_name_change_in_outage.md")


@pytest.mark.parametrize("command, later_step, expected_state", [
    ("drop", "restart", "restored_as_dropped"),
    pytest.param("undrop", "restart", "restored", marks=OUTAGE_BUG),
    pytest.param("drop", "undrop", "restored_as_dropped", marks=OUTAGE_BUG),
    pytest.param("undrop", "drop", "restored", marks=OUTAGE_BUG)])
def test_name_change_in_an_outage_outlives_a_later_step(make_cluster, command, later_step,
                                                        expected_state):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(cluster)
    if command == "undrop":
        upload_snapshot(cluster, "drop")
    with hide_archive(cluster):
        cluster.run("account", command, "acme")
        target_time = datetime.now(timezone.utc).isoformat()
        wait_until(lambda: read_problems(cluster), "the server has noticed the outage")
        if later_step == "restart":
            cluster.servers[0].restart()
        else:
            cluster.run("account", later_step, "acme")
    wait_until_archived(cluster)
    cluster.stop(force=True)
    states = restore_all(make_cluster(server_count=1), f"file://{cluster.directory / 'archive'}",
                         "--to-time", target_time)
    assert list(states.values()) == [expected_state]


def test_missing_manifest_does_not_undo_a_drop(make_cluster):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(cluster)
    manifest_paths = upload_snapshot(cluster, "drop")
    cluster.stop()
    for path in manifest_paths | list_objects(cluster, "states/*/*"):
        path.unlink()
    result = run_restore(make_cluster(server_count=1), cluster.directory / "archive")
    assert "restored_as_dropped" in result.stdout


@pytest.mark.parametrize("is_damaged, has_later_snapshot, login", [
    (False, True, "acme"), (False, True, "dropped"), (True, True, "acme"),
    (True, True, "dropped"), (True, False, "acme")])
def test_replaced_password_is_not_restored(make_cluster, is_damaged, has_later_snapshot, login):
    cluster = make_cluster(server_count=1, settings=SETTINGS | {"archive.pack_age": "100ms"})
    account = create_packed_shop(cluster)
    account.execute(*(f"GRANT SELECT ON shop.* TO {name} IDENTIFIED BY 'test-password'"
                      for name in ("dropped", "unchanged")))
    target_time = datetime.now(timezone.utc).isoformat()
    insert_row(account, 2)  # The restore reads the log up to this commit.
    wait_for_segments(cluster)
    earlier_paths = list_objects(cluster, "accounts/*/commits-*")
    account.execute("ALTER USER dropped IDENTIFIED BY 'other'", "DROP USER dropped")
    cluster.run("account", "password", "acme", "--password", "replacement")
    wait_for_segments(cluster)
    segment_paths = list_objects(cluster, "accounts/*/commits-*") - earlier_paths
    if has_later_snapshot:
        upload_snapshot(cluster, "drop")
        upload_snapshot(cluster, "undrop")
    cluster.stop()
    for path in segment_paths if is_damaged else []:
        damage_object(path)

    target = make_cluster(server_count=1)
    result = run_restore(target, cluster.directory / "archive", "--to-time", target_time)
    try:
        ids = read_ids(target, login)  # Logs in with the replaced password.
    except pymysql.OperationalError:
        ids = None
    assert ids is None, f"the replaced password is valid: {login=} {result.returncode=}"
    assert result.returncode == 0, result.stderr
    assert read_ids(target, "unchanged") == [1]
    assert Account(target, "acme", "replacement").execute("SELECT id FROM shop.t") == [(1,)]


@pytest.mark.parametrize("is_copy_damaged", [False, True])
def test_password_change_outlives_its_missing_pack(make_cluster, is_copy_damaged):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    account = create_packed_shop(cluster)
    target_time = datetime.now(timezone.utc).isoformat()
    insert_row(account, 2)
    wait_until_archived(cluster)
    earlier_paths = list_objects(cluster, "packs/*/*")
    cluster.run("account", "password", "acme", "--password", "replacement")
    wait_until_archived(cluster)
    cluster.stop()
    for path in list_objects(cluster, "packs/*/*") - earlier_paths:
        path.unlink()
    for path in list_objects(cluster, "accounts/*/logins-*") if is_copy_damaged else []:
        damage_object(path)

    target = make_cluster(server_count=1)
    result = run_restore(target, cluster.directory / "archive", "--to-time", target_time)
    if is_copy_damaged:
        assert "account=acme: a later change of its logins is lost" in result.stderr
    else:
        assert Account(target, "acme", "replacement").execute("SELECT id FROM shop.t") == [(1,)]


def test_unrelated_missing_segment_keeps_a_dropped_logins_password(make_cluster):
    cluster = make_cluster(server_count=1, settings=SETTINGS | {"archive.pack_age": "100ms"})
    account = create_packed_shop(cluster)
    account.execute(GRANT_STATEMENT)
    target_time = datetime.now(timezone.utc).isoformat()
    account.execute("DROP USER app")
    wait_for_segments(cluster)
    earlier_paths = list_objects(cluster, "accounts/*/commits-*")
    insert_row(account, 2)
    wait_for_segments(cluster)
    segment_paths = list_objects(cluster, "accounts/*/commits-*") - earlier_paths
    upload_snapshot(cluster, "drop")
    upload_snapshot(cluster, "undrop")
    cluster.stop()
    assert segment_paths
    for path in segment_paths:
        path.unlink()

    target = make_cluster(server_count=1)
    run_restore(target, cluster.directory / "archive", "--to-time", target_time).check_returncode()
    assert read_ids(target, "app") == [1]


def test_login_that_the_successor_lacks_keeps_its_password(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, settings=SETTINGS)
    account = create_packed_shop(cluster, "s1")
    account.execute(GRANT_STATEMENT)
    target_time = datetime.now(timezone.utc).isoformat()
    account.execute("DROP USER app")
    wait_until_archived(cluster)
    restore_lost_account(cluster, account)
    insert_row(account, 2)
    remove_successor_log(cluster)

    target = make_cluster(server_count=1)
    run_restore(target, cluster.directory / "archive", "--to-time", target_time).check_returncode()
    assert read_ids(target, "app") == [1]


def test_restore_is_repeatable_after_a_purge_of_its_result(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, settings=SETTINGS)
    account = create_packed_shop(cluster, "s1")
    target_time = datetime.now(timezone.utc).isoformat()
    restore_lost_account(cluster, account)
    wait_until_archived(cluster)
    cluster.run("account", "drop", "acme", "--purge")
    wait_until(lambda: list_objects(cluster, "accounts/*/purged"), "the purge is archived")
    wait_until_archived(cluster)
    run_restore(cluster, cluster.directory / "archive", "--to-time", target_time).check_returncode()
    assert account.execute("SELECT id FROM shop.t") == [(1,)]

    # The second successor keeps the lost account restorable, and supplies its password.
    cluster.run("account", "password", "acme", "--password", "replacement")
    wait_until_archived(cluster)
    target = make_cluster(server_count=1)
    run_restore(target, cluster.directory / "archive", "--to-time", target_time).check_returncode()
    assert Account(target, "acme", "replacement").execute("SELECT id FROM shop.t") == [(1,)]


@pytest.mark.parametrize("is_used", [False, True])
def test_purge_of_a_successor_is_reported_and_deletes_no_earlier_backup(make_cluster, is_used):
    cluster = make_cluster(server_count=2, copies=1, settings=SETTINGS)
    account = create_packed_shop(cluster, "s1")
    target_time = datetime.now(timezone.utc).isoformat()
    restore_lost_account(cluster, account)
    if is_used:
        insert_row(account, 2)
    assert "The dropped account acme~" in cluster.run("account", "drop", "acme", "--purge").stdout
    wait_until_archived(cluster)

    # Only the archive's own cluster may repeat a restore whose result was never used.
    target = cluster if is_used else make_cluster(server_count=1)
    result = run_restore(target, cluster.directory / "archive", "--to-time", target_time)
    assert "account=acme: the account that replaced it" in result.stderr
    for path in list_objects(cluster, "accounts/*/superseded-*"):
        path.unlink()
    run_restore(target, cluster.directory / "archive", "--to-time", target_time).check_returncode()
    assert Account(target, "acme", account.password).execute("SELECT id FROM shop.t") == [(1,)]


def test_erasure_deletes_the_objects_from_before_a_loss(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, settings=SETTINGS)
    account = create_packed_shop(cluster, "s1")
    target_time = datetime.now(timezone.utc).isoformat()
    (lost_directory,) = list_objects(cluster, "accounts/*")
    restore_lost_account(cluster, account)
    cluster.run("log", "discard", "acme", "--archive", "--accept-history-loss")
    wait_until_archived(cluster)
    assert [path.name for path in lost_directory.iterdir()] == ["purged"]
    assert not list_objects(cluster, "packs/*/*")

    # A time before the successor's first commit is not omitted silently.
    target = make_cluster(server_count=1)
    result = run_restore(target, cluster.directory / "archive", "--to-time", target_time)
    assert "account=acme" in result.stderr and "history begins later" in result.stderr
    run_restore(target, cluster.directory / "archive").check_returncode()
    assert read_ids(target, "acme") == [1]


@pytest.mark.parametrize("is_dropped", [False, True])
def test_snapshot_restore_does_not_repeat_an_event(make_cluster, tmp_path, is_dropped):
    cluster = make_cluster(server_count=1)
    account = create_shop(cluster, "acme")
    insert_row(account, 1)
    with account.connect() as connection:
        # The lock delays the DELETE until the snapshot exists.
        query_rows(connection, "DO GET_LOCK('gate', 0)")
        query_rows(connection, "CREATE EVENT shop.e ON SCHEDULE AT NOW() + INTERVAL 1 SECOND"
                   " DO BEGIN DO GET_LOCK('gate', 600); DELETE FROM t; END")
        cluster.run("snapshot", "create", "acme", "--output", tmp_path / "snapshot")
    wait_until(lambda: read_ids(cluster, "acme") == [], "the event has deleted the row")
    if is_dropped:
        cluster.run("account", "drop", "acme")
    cluster.run("restore", "copy", "--snapshot", tmp_path / "snapshot", "--no-replay")
    copy = Account(cluster, "copy", account.password)
    wait_for_due_events(copy)
    wait_until(lambda: not copy.execute(
        "SELECT id FROM information_schema.processlist WHERE info LIKE 'BEGIN%'"), "no event runs")
    assert read_ids(cluster, "copy") == [1]


def test_commit_during_a_restore_of_the_latest_state_skips_no_event(make_cluster, tmp_path):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    account = create_packed_shop(cluster)
    cluster.run("snapshot", "create", "acme", "--output", tmp_path / "snapshot")
    with account.connect() as connection:
        # The lock keeps the original's run from committing, so it is due in the copy.
        query_rows(connection, "DO GET_LOCK('gate', 0)")
        query_rows(connection, "CREATE EVENT shop.e ON SCHEDULE AT NOW() + INTERVAL 1 SECOND"
                   " DO BEGIN DO GET_LOCK('gate', 600); INSERT INTO t (id) VALUES (3); END")
        wait_for_due_events(account)
        cluster.run("log", "discard", "acme", "--accept-history-loss")
        wait_until_archived(cluster)
        with open(max(list_objects(cluster, "packs/*/*"))) as file:
            # The restore searches the packs between its two reads of the original's last commit.
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            restore = cluster.spawn("restore", "copy", "--snapshot", tmp_path / "snapshot")
            wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
            insert_row(account, 2)
        assert restore.wait() == 0, restore.stderr.read()
        wait_until(lambda: read_ids(cluster, "copy") == [1, 2, 3], "the event has run in the copy")


def test_snapshot_restore_has_the_password_of_the_dropped_original(make_cluster, tmp_path):
    cluster = make_cluster(server_count=1)
    account = create_packed_shop(cluster)
    account.execute(GRANT_STATEMENT)
    cluster.run("snapshot", "create", "acme", "--output", tmp_path / "snapshot")
    insert_row(account, 2)
    cluster.run("account", "password", "acme", "--password", "replacement")
    cluster.run("account", "drop", "acme")
    cluster.run("restore", "acme", "--snapshot", tmp_path / "snapshot")
    assert Account(cluster, "acme", "replacement").execute("SELECT id FROM shop.t") == [(1,)]
    assert read_ids(cluster, "app") == [1]


def test_restored_account_has_the_originals_number_of_copies(cluster):
    account = cluster.create_account()
    cluster.run("account", "placement", account.name, "--copies", 3)
    cluster.run("restore", f"{account.name}_copy", "--from-account", account.name)
    assert cluster.run_json("account", "placement", f"{account.name}_copy")["copy_count"] == 3


@pytest.mark.parametrize("replaced_packs", ["none", "all", "after_target"])
def test_restore_reads_the_segment_that_replaces_a_pack(make_cluster, tmp_path, replaced_packs):
    """The restore reads a copy of the archive, so that the source never waits for the lease."""
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    account = create_packed_shop(cluster)
    target_time = datetime.now(timezone.utc).isoformat()
    insert_row(account, 2)  # The restore reads the log up to this commit.
    wait_until_archived(cluster)
    earlier_names = {path.name for path in list_objects(cluster, "packs/*/*")}
    cluster.run("account", "password", "acme", "--password", "replacement")
    wait_until_archived(cluster)
    server, archive_copy = cluster.servers[0], tmp_path / "archive"
    server.terminate()
    shutil.copytree(cluster.directory / "archive", archive_copy)
    server.configure({"archive.pack_age": "100ms"})
    server.start()
    wait_for_segments(cluster)
    cluster.stop()

    target = make_cluster(server_count=1)
    first_segment = min(archive_copy.glob("accounts/*/commits-*"))
    with ThreadPoolExecutor() as pool, open(first_segment) as file:
        # The lease suspends the restore when it opens the segment, which is after its listing.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        restore = pool.submit(run_restore, target, archive_copy, "--to-time", target_time)
        wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        if replaced_packs != "none":
            for path in list_objects(cluster, "accounts/*/commits-*"):
                copy_path = archive_copy / path.relative_to(cluster.directory / "archive")
                if not copy_path.exists():
                    shutil.copy(path, copy_path)
            for path in list(archive_copy.glob("packs/*/*")):
                if replaced_packs == "all" or path.name not in earlier_names:
                    path.unlink()
    first_result = restore.result()
    # The archive lacks nothing.
    run_restore(target, archive_copy, "--to-time", target_time).check_returncode()
    assert first_result.returncode == 0, first_result.stderr
    assert Account(target, "acme", "replacement").execute("SELECT id FROM shop.t") == [(1,)]


@pytest.mark.parametrize("is_lost", [False, True])
@pytest.mark.parametrize("erasure_command", [
    pytest.param(("account", "drop", "acme", "--purge"), id="purge"),
    pytest.param(("log", "discard", "acme", "--archive", "--accept-history-loss"), id="discard")])
def test_erased_row_is_not_restored(make_cluster, erasure_command, is_lost):
    cluster = make_cluster(server_count=2, copies=1, settings=SETTINGS)
    account = create_packed_shop(cluster, "s1")
    target_time = datetime.now(timezone.utc).isoformat()
    if is_lost:
        restore_lost_account(cluster, account)
    account.execute("DELETE FROM shop.t")
    cluster.run("account", "password", "acme", "--password", "replacement")
    cluster.run(*erasure_command)
    wait_until_archived(cluster)
    cluster.stop()

    target = make_cluster(server_count=1)
    run_restore(target, cluster.directory / "archive", "--to-time", target_time)
    for password in (account.password, "replacement"):
        try:
            connection = pymysql.connect(host="127.0.0.1", port=target.servers[0].sql_port,
                                         user="acme", password=password)
        except pymysql.OperationalError as error:
            if error.args[0] != ER.ACCESS_DENIED_ERROR:
                raise
            continue
        with connection:
            rows = query_rows(connection, "SELECT id FROM shop.t")
        assert not rows, f"the erased row is readable: password={password}"
