"""Which account `restore --all` gives a name, and what that account knows of its origin."""

import re
import shutil
from datetime import datetime, timezone

import pymysql
import pytest

from harness import Account, CommandError, wait_until
from harness.archive import (create_packed_shop, create_shop, hand_over, insert_row, read_ids,
                             restore_all, wait_until_archived)

SETTINGS = {"archive.upload_interval": "100ms"}


def get_url(cluster):
    return f"file://{cluster.directory}/archive"


def format_current_time():
    return datetime.now(timezone.utc).isoformat()


def restore_lost_account(cluster, account, *arguments):
    cluster.servers[1].kill()
    shutil.rmtree(cluster.servers[1].data_directory)
    cluster.servers[1].start()
    cluster.run("drain", "s1", "--cancel")
    cluster.run("account", "drop", account.name)
    assert restore_all(cluster, get_url(cluster), *arguments) == {account.name: "restored"}


def remove_successor_log(cluster):
    """Stops the cluster, and leaves only a snapshot of the successor of the lost account acme."""
    for command in ("drop", "undrop"):
        cluster.run("account", command, "acme")
        wait_until_archived(cluster)
    cluster.stop()
    (marker,) = cluster.directory.glob("archive/accounts/*/created-*")
    for path in [*marker.parent.glob("commits-*"), *marker.parent.glob("logins-*")]:
        path.unlink()
    for path in cluster.directory.glob("archive/packs/*/*"):
        if int(path.name.split("-")[1], 16) > int(marker.name.split("-")[1], 16):
            path.unlink()


def test_successor_replaces_a_lost_account_for_good(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, settings=SETTINGS)
    account = create_packed_shop(cluster, "s1")
    time_before_loss = format_current_time()
    restore_lost_account(cluster, account)
    insert_row(account, 2)
    wait_until_archived(cluster)
    latest, earlier = make_cluster(server_count=1), make_cluster(server_count=1)
    restore_all(latest, get_url(cluster))
    restore_all(earlier, get_url(cluster), "--to-time", time_before_loss)
    assert (read_ids(latest, "acme"), read_ids(earlier, "acme")) == ([1, 2], [1])

    cluster.run("account", "drop", "acme", "--purge")
    wait_until_archived(cluster)
    assert restore_all(cluster, get_url(cluster)) == {}


def test_repeated_restore_supersedes_the_lost_account(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, settings=SETTINGS)
    restore_lost_account(cluster, create_packed_shop(cluster, "s1"))
    # The state after a restore that has failed between the successor's upload and the marker.
    (marker,) = cluster.directory.glob("archive/accounts/*/superseded-*")
    marker.unlink()

    assert restore_all(cluster, get_url(cluster)) == {"acme": "already_restored"}
    cluster.run("account", "drop", "acme", "--purge")
    wait_until_archived(cluster)
    assert restore_all(cluster, get_url(cluster)) == {}


@pytest.mark.parametrize("upload_interval", ["100ms", "2s"])
def test_repeated_restore_of_a_lost_account_names_the_time_of_its_last_commits(make_cluster,
                                                                               upload_interval):
    """With the longer interval, the repetition starts before the drop is archived."""
    cluster = make_cluster(server_count=2, copies=1,
                           settings={"archive.upload_interval": upload_interval})
    account = create_packed_shop(cluster, "s1")
    early_time = format_current_time()
    insert_row(account, 2)
    wait_until_archived(cluster)
    restore_lost_account(cluster, account, "--to-time", early_time)
    cluster.run("account", "drop", "acme")
    with pytest.raises(CommandError, match="account=acme: the result of its restore") as error:
        restore_all(cluster, get_url(cluster))
    last_time = re.search(r"--to-time (\S+Z)", str(error.value))[1]
    restore_all(cluster, get_url(cluster), "--to-time", last_time)
    assert read_ids(cluster, "acme") == [1, 2]

    # The drop of a result that has been used is final.
    insert_row(account, 3)
    cluster.run("account", "drop", "acme")
    assert set(restore_all(cluster, get_url(cluster)).values()) == {"already_restored"}
    assert cluster.run("account", "show", "acme", check=False).returncode != 0


DROP_COMMAND = ("account", "drop", "acme")
SWAP_COMMANDS = [DROP_COMMAND, ("restore", "acme", "--from-account", "copy")]
CHANGE_COMMAND = ("account", "password", "acme", "--password", "replacement")


@pytest.mark.parametrize("commands, password", [
    pytest.param([*SWAP_COMMANDS, CHANGE_COMMAND], "replacement", id="swap"),
    pytest.param([DROP_COMMAND, (*SWAP_COMMANDS[1], "--password", "replacement")], "replacement",
                 id="restore_option"),
    pytest.param([DROP_COMMAND, ("account", "drop", "copy"),
                  ("account", "undrop", "copy", "--as", "acme"), CHANGE_COMMAND], "replacement",
                 id="undrop"),
    pytest.param([*SWAP_COMMANDS, CHANGE_COMMAND,
                  ("log", "discard", "acme", "--archive", "--accept-history-loss")], "replacement",
                 id="erasure"),
    pytest.param([*SWAP_COMMANDS, CHANGE_COMMAND, DROP_COMMAND,
                  ("account", "create", "acme", "--password", "other")], "replacement",
                 id="unrelated_holder"),
    pytest.param([("account", "password", "copy", "--password", "other"), DROP_COMMAND],
                 "test-password", id="no_swap")])
def test_time_before_a_swap_has_the_later_password(make_cluster, commands, password):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(cluster)
    target_time = format_current_time()
    for command in [("restore", "copy", "--from-account", "acme"), *commands]:
        cluster.run(*command)
        wait_until_archived(cluster)
    target = make_cluster(server_count=1)
    restore_all(target, get_url(cluster), "--to-time", target_time)
    assert Account(target, "acme", password).execute("SELECT id FROM shop.t") == [(1,)]


RENAME_COMMANDS = [DROP_COMMAND, ("account", "undrop", "acme", "--as", "renamed")]
RENAMED_SWAP_COMMANDS = [
    ("account", "drop", "renamed"), ("restore", "renamed", "--from-account", "copy"),
    ("account", "password", "renamed", "--password", "replacement")]


@pytest.mark.parametrize("commands, has_name_records", [
    pytest.param([*SWAP_COMMANDS, CHANGE_COMMAND, *RENAME_COMMANDS], True, id="copy"),
    pytest.param([*SWAP_COMMANDS, CHANGE_COMMAND, *RENAME_COMMANDS], False, id="only_manifests"),
    pytest.param([*SWAP_COMMANDS, CHANGE_COMMAND, *RENAME_COMMANDS,
                  ("account", "create", "acme", "--password", "other")], True, id="reused_name"),
    pytest.param([*RENAME_COMMANDS, *RENAMED_SWAP_COMMANDS], True, id="original"),
    pytest.param([*SWAP_COMMANDS, *RENAME_COMMANDS, *RENAMED_SWAP_COMMANDS], True, id="two_swaps"),
    pytest.param([CHANGE_COMMAND, *RENAME_COMMANDS, ("account", "drop", "renamed"),
                  ("account", "create", "renamed", "--password", "other")], True, id="unrelated")])
def test_renamed_copy_supplies_its_password(make_cluster, commands, has_name_records):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(cluster)
    target_time = format_current_time()
    cluster.run("restore", "copy", "--from-account", "acme")
    for command in commands:
        cluster.run(*command)
        wait_until_archived(cluster)
    cluster.stop()
    for path in [] if has_name_records else cluster.directory.glob("archive/accounts/*/name-*"):
        path.unlink()
    target = make_cluster(server_count=1)
    restore_all(target, get_url(cluster), "--to-time", target_time)
    with pytest.raises(pymysql.Error, match="1045"):
        Account(target, "acme", "test-password").connect()
    Account(target, "acme", "replacement").connect().close()


def test_successor_without_a_marker_supplies_its_password(make_cluster):
    """The restore may have failed before it wrote the marker."""
    cluster = make_cluster(server_count=2, copies=1, settings=SETTINGS)
    account = create_packed_shop(cluster, "s1")
    time_before_loss = format_current_time()
    restore_lost_account(cluster, account)
    cluster.run("account", "password", "acme", "--password", "replacement")
    wait_until_archived(cluster)
    (marker,) = cluster.directory.glob("archive/accounts/*/superseded-*")
    marker.unlink()
    target = make_cluster(server_count=1)
    restore_all(target, get_url(cluster), "--to-time", time_before_loss)
    assert Account(target, "acme", "replacement").execute("SELECT id FROM shop.t") == [(1,)]


def test_swap_keeps_the_later_passwords_of_other_logins(make_cluster):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    account = create_packed_shop(cluster)
    account.execute(*(f"GRANT SELECT ON shop.* TO {name} IDENTIFIED BY 'replaced'"
                      for name in ("early", "late")))
    target_time = format_current_time()
    sequence = account.get_status()["sequence"]
    account.execute("ALTER USER early IDENTIFIED BY 'test-password'")
    cluster.run("restore", "copy", "--from-account", "acme", "--to-sequence", sequence)
    for command in SWAP_COMMANDS:
        cluster.run(*command)
    account.execute("ALTER USER late IDENTIFIED BY 'test-password'")
    wait_until_archived(cluster)
    target = make_cluster(server_count=1)
    restore_all(target, get_url(cluster), "--to-time", target_time)
    assert read_ids(target, "early") == read_ids(target, "late") == [1]


def test_restored_account_knows_its_origin(make_cluster, tmp_path):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    account = create_packed_shop(cluster)
    cluster.run("snapshot", "create", "acme", "--output", tmp_path / "snapshot")
    insert_row(account, 2)
    cluster.run("log", "discard", "acme", "--archive", "--accept-history-loss")
    first_time = format_current_time()
    insert_row(account, 3)
    skipped_time = format_current_time()
    wait_until_archived(cluster)

    target = make_cluster(server_count=1)
    restore_all(target, get_url(cluster), "--to-time", first_time)
    insert_row(Account(target, "acme", account.password), 4)
    with pytest.raises(CommandError, match="lacks the history in between"):
        target.run("restore", "acme", "--in-place", "--to-time", skipped_time)
    target.run("restore", "acme", "--in-place", "--snapshot", tmp_path / "snapshot")
    assert read_ids(target, "acme") == [1]


def test_earlier_time_has_the_earlier_names(make_cluster):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(cluster)
    staging = create_shop(cluster, "staging")
    wait_until_archived(cluster)
    insert_row(staging, 2)
    wait_until_archived(cluster)
    target_time = format_current_time()
    cluster.servers[0].configure({"archive.upload_interval": "3s"})  # Skips the dropped name.
    cluster.servers[0].restart()
    cluster.run("account", "drop", "acme")
    cluster.run("account", "drop", "staging")
    cluster.run("account", "undrop", "staging", "--as", "acme")
    wait_until_archived(cluster)

    target = make_cluster(server_count=1)
    restore_all(target, get_url(cluster), "--to-time", target_time)
    assert (read_ids(target, "acme"), read_ids(target, "staging")) == ([1], [2])


def test_undrop_is_archived_after_the_epoch_has_gained_a_digit(make_cluster):
    cluster = make_cluster(server_count=2, settings=SETTINGS)
    account = create_packed_shop(cluster)
    hand_over(account)
    cluster.run("log", "discard", "acme", "--archive", "--accept-history-loss")
    while account.get_status()["epoch"] < 20:
        account.move_to(wait_until(lambda: account.get_status()["standby"]))
    for command in ("drop", "undrop"):
        cluster.run("account", command, "acme")
        wait_until_archived(cluster)
    assert restore_all(make_cluster(server_count=1), get_url(cluster)) == {"acme": "restored"}


def test_idle_account_is_restored_to_a_time_before_its_only_snapshot(make_cluster):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(cluster)
    target_time = format_current_time()
    cluster.run("log", "discard", "acme", "--archive", "--accept-history-loss")
    wait_until_archived(cluster)
    target = make_cluster(server_count=1)
    assert restore_all(target, get_url(cluster), "--to-time", target_time) == {"acme": "restored"}
    assert read_ids(target, "acme") == [1]


@pytest.mark.parametrize("pack_age", ["100ms", "1h"])
def test_earlier_time_has_the_latest_passwords_and_locks(make_cluster, pack_age):
    cluster = make_cluster(server_count=1, settings=SETTINGS | {"archive.pack_age": pack_age})
    account = create_packed_shop(cluster)
    account.execute(*(f"GRANT SELECT ON shop.* TO {login} IDENTIFIED BY 'test-password'"
                      for login in ("changed", "locked", "unchanged")))
    target_time = format_current_time()
    insert_row(account, 2)
    account.execute("ALTER USER changed IDENTIFIED BY 'other'", "ALTER USER locked ACCOUNT LOCK")
    cluster.run("account", "password", "acme", "--password", "replacement")
    wait_until_archived(cluster)
    if pack_age == "100ms":
        wait_until(lambda: not any(cluster.directory.glob("archive/packs/*/*")))

    target = make_cluster(server_count=1)
    restore_all(target, get_url(cluster), "--to-time", target_time)
    assert read_ids(target, "unchanged") == [1]
    assert Account(target, "acme", "replacement").execute("SELECT id FROM shop.t") == [(1,)]
    for login in ("acme", "changed", "locked"):
        with pytest.raises(pymysql.OperationalError, match="Access denied"):
            read_ids(target, login)


@pytest.mark.parametrize("is_log_missing", [False, True])
def test_time_before_a_loss_has_the_successors_password(make_cluster, is_log_missing):
    cluster = make_cluster(server_count=2, copies=1, settings=SETTINGS)
    account = create_packed_shop(cluster, "s1")
    time_before_loss = format_current_time()
    restore_lost_account(cluster, account)
    cluster.run("account", "password", "acme", "--password", "replacement")
    wait_until_archived(cluster)
    if is_log_missing:
        remove_successor_log(cluster)

    target = make_cluster(server_count=1)
    restore_all(target, get_url(cluster), "--to-time", time_before_loss)
    assert Account(target, "acme", "replacement").execute("SELECT id FROM shop.t") == [(1,)]
    with pytest.raises(pymysql.OperationalError, match="Access denied"):
        read_ids(target, "acme")


def test_undrop_and_restore_refuse_a_reserved_name(cluster):
    account = cluster.create_account()
    with pytest.raises(CommandError, match="the name is reserved"):
        cluster.run("restore", "admin", "--from-account", account.name)
    cluster.run("account", "drop", account.name)
    with pytest.raises(CommandError, match="the name is reserved"):
        cluster.run("account", "undrop", account.name, "--as", "root")
    cluster.run("account", "undrop", account.name)


def test_purge_reaches_the_archive_of_an_earlier_url(make_cluster, tmp_path):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(cluster)
    server = cluster.servers[0]
    first_url = server.get_setting("archive.url")
    server.configure({"archive.url": f"file://{tmp_path}"})
    server.restart()
    cluster.run("account", "drop", "acme", "--purge")
    wait_until_archived(cluster)
    server.configure({"archive.url": first_url})
    server.restart()
    wait_until(lambda: any(cluster.directory.glob("archive/accounts/*/purged")))
    wait_until_archived(cluster)
    assert restore_all(cluster, get_url(cluster)) == {}
