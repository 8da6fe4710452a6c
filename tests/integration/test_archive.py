"""The archive restores a cluster whose servers and directory are all lost."""

import os
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pymysql
import pytest

from harness import CommandError, wait_until
from harness.archive import (create_shop, damage_object, hide_archive, insert_row, read_ids,
                             read_problems, restore_all, wait_until_archived)
from harness.s3_server import S3Server


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "archive").mkdir()
    return tmp_path / "archive"


@pytest.fixture
def url(request, directory, tmp_path, monkeypatch):
    if getattr(request, "param", "directory") == "directory":
        yield f"file://{directory}"
        return
    with closing(S3Server(directory)) as server:
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        yield server.url


@pytest.fixture
def make_source(make_cluster, url):
    return lambda server_count=2, **settings: make_cluster(
        server_count=server_count,
        settings={"archive.url": url, "archive.upload_interval": "100ms"} | settings)


def destroy_cluster(cluster):
    for member in [*cluster.servers, *cluster.etcd_members]:
        member.kill()
    for server in cluster.servers:
        shutil.rmtree(server.data_directory)


def read_objects(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def write_until_disconnected(account, commit_times):
    deadline = time.monotonic() + 60
    with suppress(pymysql.OperationalError), account.connect() as connection:
        while time.monotonic() < deadline:
            connection.begin()
            for table in ("shop.t", "ledger.t"):
                connection.query(f"INSERT INTO {table} (id) VALUES ({len(commit_times)})")
            connection.commit()
            commit_times.append(time.monotonic())


@pytest.mark.parametrize("url", ["directory", "s3"], indirect=True)
def test_cluster_destroyed_under_load_is_restored_up_to_the_lag(make_source, make_cluster, url):
    source = make_source(3, **{"archive.pack_age": "1s"})
    accounts = [create_shop(source, f"shop{index}", f"s{index}") for index in range(3)]
    commit_times = {account.name: [] for account in accounts}
    for account in accounts:
        account.execute("CREATE DATABASE ledger", "CREATE TABLE ledger.t LIKE shop.t",
                        f"CREATE USER {account.name}_app IDENTIFIED BY 'test-password'",
                        f"GRANT SELECT ON shop.* TO {account.name}_app")
    source.run("account", "limits", "shop1", "--connections", 17)
    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(write_until_disconnected, account, commit_times[account.name])
                   for account in accounts]
        accounts[0].move_to("s2")
        time.sleep(3)
        # SeaweedFS serializes the servers' first writes of the cluster's marker in steps of 2 s.
        wait_until(lambda: source.run_json("archive", "status")["lag_seconds"] < 2)
        archived_time = time.monotonic() - source.run_json("archive", "status")["lag_seconds"]
        destroy_cluster(source)
        for writer in writers:
            writer.result()

    target = make_cluster(server_count=2)
    assert restore_all(target, url) == dict.fromkeys(commit_times, "restored")
    for name, times in commit_times.items():
        ids = read_ids(target, f"{name}_app")
        assert ids == read_ids(target, name, "ledger.t") == list(range(len(ids)))
        assert len(ids) >= sum(commit_time < archived_time for commit_time in times) > 0
        target.run("verify", name)
    assert target.run_json("account", "limits", "shop1")["connections"] == 17
    assert restore_all(target, url) == dict.fromkeys(commit_times, "already_restored")


def test_lag_of_a_new_account_grows_while_the_archive_hangs(make_source, directory):
    source = make_source(1)
    create_shop(source, "first")
    wait_until_archived(source)
    os.mkfifo(directory / "pipe")
    (directory / "pipe").replace(directory / "cluster")  # Opening the marker now blocks.
    time.sleep(1)
    create_shop(source, "acme")
    time.sleep(1)
    (account,) = source.run_json("archive", "status")["accounts"]
    assert account["name"] == "acme" and account["lag_seconds"] >= 1


def test_server_stops_while_the_archive_hangs(make_source, directory):
    source = make_source(1)
    wait_until_archived(source)
    os.mkfifo(directory / "pipe")
    (directory / "pipe").replace(directory / "cluster")  # Opening the marker now blocks.
    create_shop(source, "acme")
    wait_until(lambda: source.run_json("archive", "status")["lag_seconds"] >= 1)
    source.servers[0].terminate()
    assert "the archive may hang" in source.servers[0].read_log()


def test_undrop_is_archived(make_source, make_cluster, url):
    source = make_source(**{"archive.upload_interval": "300ms"})
    account = create_shop(source, "acme")
    time.sleep(5)  # The owner publishes its positions every 15 intervals.
    source.run("account", "drop", "acme")
    time.sleep(2)
    source.run("account", "undrop", "acme")
    insert_row(account, 1)
    time.sleep(1)
    wait_until_archived(source)
    source.stop()
    target = make_cluster(server_count=1)
    assert restore_all(target, url) == {"acme": "restored"}
    assert read_ids(target, "acme") == [1]


def test_recreated_name_is_restored_as_of_the_chosen_time(
        make_source, make_cluster, url, directory):
    source = make_source()
    create_shop(source, "dropped")
    account = create_shop(source, "acme")
    insert_row(account, 1, size=5 << 20)
    insert_row(account, 2)
    insert_row(account, 3)
    commit_time = account.read_change_log("shop")[-2]["time"]
    wait_until_archived(source)
    dropped_names = [source.run_json("account", "drop", name)["kept_as"]
                     for name in ("acme", "dropped")]
    insert_row(create_shop(source, "acme"), 9)
    wait_until_archived(source)
    source.stop()
    objects = read_objects(directory)

    latest, earlier = make_cluster(server_count=1), make_cluster(server_count=1)
    states = {"acme": "restored"} | dict.fromkeys(dropped_names, "restored_as_dropped")
    assert restore_all(latest, url) == states
    assert restore_all(latest, url) == dict.fromkeys(states, "already_restored")
    assert read_ids(latest, "acme") == [9]
    latest.run("account", "undrop", "acme", "--as", "former")
    assert read_ids(latest, "former") == [1, 2, 3]
    assert set(restore_all(earlier, url, "--to-time", commit_time)) == {"acme", "dropped"}
    assert read_ids(earlier, "acme") == [1, 2]
    with pytest.raises(CommandError, match="has an account of this name"):
        restore_all(earlier, url)
    assert read_objects(directory) == objects


def test_account_that_a_later_restore_created_did_not_exist(make_source, make_cluster, url):
    source = make_source()
    account = create_shop(source, "acme")
    insert_row(account, 1)
    insert_row(account, 2)
    first, second = account.read_change_log("shop")[-2:]
    source.run("restore", "clone", "--from-account", "acme", "--to-sequence", first["sequence"])
    source.run("account", "drop", "acme")
    source.run("restore", "acme", "--from-account", "clone")
    wait_until_archived(source)

    target = make_cluster(server_count=1)
    assert restore_all(target, url, "--to-time", second["time"]) == {"acme": "restored"}
    assert read_ids(target, "acme") == [1, 2]


def test_account_without_its_early_history_is_restored_from_a_snapshot(make_cluster, url):
    source = make_cluster(server_count=1)
    account = create_shop(source, "acme")
    insert_row(account, 1)
    source.run("log", "discard", "acme", "--accept-history-loss")
    source.servers[0].configure({"archive.url": url, "archive.upload_interval": "100ms"})
    source.servers[0].restart()
    wait_until_archived(source)
    insert_row(account, 2, size=5 << 20)
    wait_until_archived(source)
    destroy_cluster(source)

    target = make_cluster(server_count=2)
    restore_all(target, url)
    assert read_ids(target, "acme") == [1, 2]
    target.run("verify", "acme")


def test_wrong_key_and_damaged_pack_create_no_account(
        make_source, make_cluster, url, directory, tmp_path):
    key_file = tmp_path / "key"
    key_file.write_text("1" * 64 + "\n")
    settings = {"archive.encryption_key_file": str(key_file)}
    source = make_source(1, **settings)
    account = create_shop(source, "acme")
    for row_id in (1, 2):
        insert_row(account, row_id)
        wait_until_archived(source)
    destroy_cluster(source)
    assert not any(b"acme" in contents for contents in read_objects(directory).values())

    target = make_cluster(server_count=1, settings=settings)
    key_file.write_text("2" * 64)
    with pytest.raises(CommandError, match="encrypted with another key"):
        restore_all(target, url)
    key_file.write_text("1" * 64 + "\r\n")
    damage_object(max(directory.glob("packs/s0/*")))
    with pytest.raises(CommandError, match=r"lacks sequences \d+ to \d+.*damaged") as error:
        restore_all(target, url)
    with pytest.raises(CommandError):
        target.run("account", "show", "acme")
    restore_all(target, url, *re.search(r"--to-time \S+Z", str(error.value))[0].split())
    assert read_ids(target, "acme") == [1]


def wait_for_server_state(directory):
    """Waits until s0 has published a state that reflects all of its objects."""
    def get_newest_time(pattern):
        return max((path.stat().st_mtime_ns for path in directory.glob(pattern)), default=0)

    def is_current():
        with suppress(FileNotFoundError):
            return get_newest_time("states/s0/*") > max(
                map(get_newest_time, ("packs/s0/*", "accounts/*/snapshot-*")))

    wait_until(is_current)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_lost_newest_pack_creates_no_account_that_it_continues(
        make_source, make_cluster, url, directory, is_deleted):
    source = make_source(1)
    account = create_shop(source, "acme")
    for row_id in (1, 2):
        insert_row(account, row_id)
        wait_until_archived(source)
    if is_deleted:
        wait_for_server_state(directory)
    destroy_cluster(source)
    pack = max(directory.glob("packs/s0/*"))
    if is_deleted:
        pack.unlink()
    else:
        pack.write_bytes(b"")
        shutil.rmtree(directory / "states", ignore_errors=True)

    target = make_cluster(server_count=1)
    with pytest.raises(CommandError, match="account=acme: .*--to-time") as error:
        restore_all(target, url)
    assert "acme" not in target.run("account", "list").stdout
    with suppress(CommandError):  # A damaged pack is still reported.
        restore_all(target, url, *re.search(r"--to-time \S+Z", str(error.value))[0].split())
    assert read_ids(target, "acme") == [1]


@pytest.mark.parametrize("lost_object", ["part", "snapshot"])
def test_dropped_account_with_a_damaged_snapshot_stays_dropped(
        make_source, make_cluster, url, directory, lost_object):
    source = make_source(1)
    insert_row(create_shop(source, "acme"), 1)
    wait_until_archived(source)
    source.run("account", "drop", "acme")
    wait_until(lambda: list(directory.glob("accounts/*/snapshot-*")))
    wait_for_server_state(directory)
    destroy_cluster(source)
    for path in directory.glob(f"accounts/*/{lost_object}-*"):
        path.unlink()
    if lost_object == "part":
        shutil.rmtree(directory / "states")

    target = make_cluster(server_count=1)
    assert list(restore_all(target, url).values()) == ["restored_as_dropped"]
    target.run("account", "undrop", "acme")
    assert read_ids(target, "acme") == [1]


def test_empty_mount_point_is_reported_and_delays_no_commit_or_move(
        make_source, make_cluster, url, directory):
    source = make_source()
    account = create_shop(source, "acme", "s0")
    wait_until_archived(source)
    volume = directory.rename(directory.with_name("volume"))
    directory.mkdir()
    wait_until(lambda: read_problems(source).count("lacks this cluster's marker") == 2)
    insert_row(account, 1)
    account.move_to("s1")
    with pytest.raises(CommandError, match="marker"):
        source.run("archive", "status", "--check")
    assert source.servers[1].read_metrics()["tenantdb_archive_lag_seconds"] > 0
    directory.rmdir()
    volume.rename(directory)
    wait_until_archived(source)
    destroy_cluster(source)

    objects = read_objects(directory)
    target = make_source(1)
    wait_until(lambda: "belongs to another cluster" in read_problems(target))
    restore_all(target, url)
    assert read_ids(target, "acme") == [1]
    assert read_objects(directory) == objects


def test_periodic_check_replaces_damaged_and_missing_segments(
        make_source, make_cluster, url, directory):
    source = make_source(1, **{"archive.pack_age": "100ms", "archive.check_interval": "2s"})
    insert_row(create_shop(source, "acme"), 1)
    wait_until_archived(source)
    wait_until(lambda: not any(directory.glob("packs/s0/*")))
    damage_object(min(directory.glob("accounts/*/commits-*")))
    wait_until(lambda: "found damage in sequences 1 to" in read_problems(source))
    wait_until_archived(source)
    source.run("log", "discard", "acme", "--accept-history-loss")
    for path in directory.glob("accounts/*/commits-*-0-*-0-0-*"):
        path.unlink()
    wait_until(lambda: any(directory.glob("accounts/*/snapshot-*")))
    destroy_cluster(source)

    target = make_cluster(server_count=1)
    restore_all(target, url)
    assert read_ids(target, "acme") == [1]


def test_commits_that_a_recovery_gave_up_are_not_restored(make_source, make_cluster, url, tmp_path):
    source = make_source(1, **{"archive.pack_age": "100ms"})
    account, server = create_shop(source, "acme"), source.servers[0]
    insert_row(account, 1)
    server.kill()
    shutil.copytree(server.data_directory, tmp_path / "image")
    server.start()
    for row_id in range(10, 20):
        insert_row(account, row_id)
    wait_until_archived(source)
    server.kill()
    shutil.rmtree(server.data_directory)
    shutil.move(tmp_path / "image", server.data_directory)
    server.start()
    # With the archive, the recovery would give up no commit.
    with hide_archive(source):
        source.run("account", "recover", "acme", "--server", "s0", "--accept-data-loss")
    insert_row(account, 2)
    wait_until_archived(source)
    destroy_cluster(source)

    target = make_cluster(server_count=1)
    restore_all(target, url)
    assert read_ids(target, "acme") == [1, 2]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_periodic_check_replaces_a_lost_pack(make_source, make_cluster, url, directory, is_deleted):
    source = make_source(1, **{"archive.check_interval": "1s"})
    account = create_shop(source, "acme")
    # A check also writes segments, so the pack must be lost before the account's next one.
    for row_id in range(100):
        insert_row(account, row_id)
        wait_until_archived(source)
        if packs := list(directory.glob("packs/s0/*")):
            break
    max(packs).unlink() if is_deleted else damage_object(max(packs))
    wait_until(lambda: "found damage in a pack" in read_problems(source))
    wait_until_archived(source)
    destroy_cluster(source)

    target = make_cluster(server_count=1)
    restore_all(target, url)
    assert read_ids(target, "acme") == list(range(row_id + 1))


@pytest.mark.parametrize("server_count", [1, 2])
def test_restart_and_failover_send_no_request_for_idle_accounts(
        make_source, make_cluster, url, directory, server_count):
    source = make_source(server_count)
    accounts = [create_shop(source, f"shop{index}", "s0") for index in range(5)]
    wait_until_archived(source)
    for account in accounts:
        insert_row(account, 1)
    wait_until_archived(source)
    earlier_states = set(directory.glob("states/s0/*"))
    insert_row(accounts[0], 2)
    wait_until(lambda: earlier_states.isdisjoint(directory.glob("states/s0/*")))
    segments = set(directory.glob("accounts/*/*"))
    source.servers[0].kill()
    if server_count == 2:
        wait_until(lambda: all(account["server"] == "s1" for account in
                               source.run_json("account", "list")["accounts"]))
    source.servers[0].start()
    insert_row(accounts[0], 3)
    wait_until_archived(source)
    assert set(directory.glob("accounts/*/*")) == segments
    destroy_cluster(source)

    target = make_cluster(server_count=1)
    restore_all(target, url)
    assert [read_ids(target, account.name) for account in accounts] == [[1, 2, 3]] + 4 * [[1]]


def test_cluster_that_returns_from_old_files_begins_a_new_timeline(
        make_source, make_cluster, url, tmp_path):
    source = make_source(1)
    account = create_shop(source, "acme")
    wait_until_archived(source)
    source.stop()
    image = shutil.copytree(source.directory, tmp_path / "image")
    source.start()
    for row_id in range(5):
        insert_row(account, row_id)
    wait_until_archived(source)
    source.stop()
    shutil.rmtree(source.directory)
    image.rename(source.directory)
    source.start()

    insert_row(account, 9)
    wait_until_archived(source)
    target = make_cluster(server_count=1)
    restore_all(target, url)
    assert read_ids(target, "acme") == [9]


def test_running_cluster_restores_an_account_that_has_lost_its_disk(make_cluster, url):
    cluster = make_cluster(server_count=2, copies=1,
                           settings={"archive.url": url, "archive.upload_interval": "100ms"})
    insert_row(create_shop(cluster, "acme", "s1"), 1)
    insert_row(create_shop(cluster, "other", "s0"), 2)
    wait_until_archived(cluster)
    cluster.servers[1].kill()
    shutil.rmtree(cluster.servers[1].data_directory)
    cluster.servers[1].start()
    cluster.run("drain", "s1", "--cancel")
    cluster.run("account", "drop", "acme")
    assert restore_all(cluster, url) == {"acme": "restored", "other": "already_restored"}
    assert (read_ids(cluster, "acme"), read_ids(cluster, "other")) == ([1], [2])


def test_restore_all_keeps_the_number_of_copies(make_source, make_cluster, url, directory):
    source = make_source(1)
    insert_row(create_shop(source, "acme"), 1)
    source.run("account", "placement", "acme", "--copies", 3)
    wait_until(lambda: list(directory.glob("accounts/*/placement-*")))
    wait_until_archived(source)
    destroy_cluster(source)

    target = make_cluster(server_count=1)
    restore_all(target, url)
    assert target.run_json("account", "placement", "acme")["copy_count"] == 3
