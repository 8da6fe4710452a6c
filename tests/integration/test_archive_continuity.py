"""Discards and changes of owner leave no gap in the archive, and do not reset its lag."""

import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from harness import CommandError, wait_until
from harness.archive import (create_packed_shop, create_shop, damage_object, hand_over, insert_row,
                             read_ids, read_problems, restore_all, wait_until_archived)


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "archive").mkdir()
    return tmp_path / "archive"


@pytest.fixture
def make_source(make_cluster, directory):
    return lambda server_count=2, **settings: make_cluster(
        server_count=server_count,
        settings={"archive.url": f"file://{directory}", "archive.upload_interval": "100ms"}
        | settings)


def discard_log(account):
    account.cluster.run("log", "discard", account.name, "--accept-history-loss")


def get_shop(account):
    return account.cluster.run_json("account", "show", account.name)["databases"][0]


def wait_for_new_state(directory, server):
    states = set(directory.glob(f"states/{server}/*"))
    wait_until(lambda: states.isdisjoint(directory.glob(f"states/{server}/*")))


def test_discard_uploads_the_commits_that_it_removes(make_source):
    cluster = make_source(1, **{"archive.upload_interval": "1h"})
    account = create_shop(cluster, "acme")
    for row_id in (1, 2):
        insert_row(account, row_id)
        commits = account.read_change_log("shop")
        discard_log(account)
        assert get_shop(account)["oldest_position"] == len(commits) + 1
        assert account.read_change_log("shop") == commits


@contextmanager
def insert_continuously(account):
    stopped = threading.Event()

    def insert_rows():
        with account.connect() as connection:
            for row_id in range(1 << 20):
                connection.query(f"INSERT INTO shop.t VALUES ({row_id}, '')")
                if stopped.wait(0.001):
                    break

    with ThreadPoolExecutor() as pool:
        writer = pool.submit(insert_rows)
        try:
            yield
        finally:
            stopped.set()
        writer.result()


def test_discard_under_load_leaves_no_gap(make_source):
    cluster = make_source(1)
    account = create_shop(cluster, "acme")
    with insert_continuously(account):
        for _ in range(3):
            position = get_shop(account)["position"]
            discard_log(account)
            assert get_shop(account)["oldest_position"] > position
    assert account.verify()["copies"][0]["origin"] == "empty"


def test_erasure_under_load_leaves_the_standby_its_unarchived_commits(make_source):
    cluster = make_source(2, **{"archive.upload_interval": "1h"})
    account = create_shop(cluster, "acme")
    wait_until(lambda: account.get_status()["standby"])
    discard_log(account)  # Starts the first upload.
    with insert_continuously(account):
        wait_until(lambda: read_ids(cluster, "acme"))
        erased_position = get_shop(account)["position"]
        cluster.run("log", "discard", "acme", "--archive", "--accept-history-loss")
    account.move_to(wait_until(lambda: account.get_status()["standby"]))
    assert get_shop(account)["oldest_position"] > erased_position

    discard_log(account)  # Starts the new owner's upload.
    assert read_problems(cluster) == ""
    assert account.read_change_log("shop")[0]["position"] > erased_position


def test_discard_during_an_outage_keeps_unarchived_commits(make_source, directory):
    cluster = make_source(1)
    account = create_packed_shop(cluster)
    volume = directory.rename(directory.with_name("volume"))
    insert_row(account, 2)
    commits = account.read_change_log("shop")
    discard_log(account)
    volume.rename(directory)
    wait_until_archived(cluster)
    assert account.read_change_log("shop") == commits


def test_discard_during_an_outage_removes_a_damaged_log(make_source, directory):
    cluster = make_source(1)
    account = create_packed_shop(cluster)
    directory.rename(directory.with_name("volume"))
    insert_row(account, 2)
    server = cluster.servers[0]
    cluster.run("snapshot", "create", "acme", "--output", directory.with_name("snapshot"))
    damage_object(max(server.data_directory.glob("accounts/*/log/1-*")))
    assert cluster.run("verify", "acme", check=False).returncode == 1
    discard_log(account)
    shop = get_shop(account)
    assert shop["oldest_position"] > shop["position"]


@pytest.mark.parametrize("is_first_owner_restarted", [False, True])
def test_packs_of_all_former_owners_are_read_and_become_segments(
        make_source, directory, is_first_owner_restarted):
    cluster = make_source(3)
    account = create_packed_shop(cluster)
    hand_over(account)
    insert_row(account, 2)
    commits = account.read_change_log("shop")
    discard_log(account)
    assert account.read_change_log("shop") == commits
    if is_first_owner_restarted:
        cluster.servers[0].restart()
        wait_until_archived(cluster)
    account.move_to(max({"s1", "s2"} - {account.get_status()["server"]}))
    assert account.read_change_log("shop") == commits

    cluster.stop()
    for server in cluster.servers:
        server.configure({"archive.pack_age": "200ms"})
    cluster.start()
    wait_until(lambda: not any(directory.glob("packs/*/*")))
    wait_until_archived(cluster)
    assert account.read_change_log("shop") == commits


def test_packs_after_a_lost_one_become_segments(make_source, directory):
    cluster = make_source(1)
    account = create_packed_shop(cluster)
    insert_row(account, 2)
    wait_until_archived(cluster)
    lost_pack = max(directory.glob("packs/s0/*"))
    insert_row(account, 3)
    lost_sequence = account.read_change_log("shop")[-2]["sequence"]
    discard_log(account)
    cluster.stop()  # After a crash, the WAL would still have the commits.
    lost_pack.unlink()
    cluster.servers[0].configure({"archive.pack_age": "200ms"})
    cluster.start()
    wait_until(lambda: not any(directory.glob("packs/*/*")))
    wait_until(lambda: read_problems(cluster) == (
        f"account=acme: the archive lacks sequences {lost_sequence} to {lost_sequence}"))


@pytest.mark.parametrize("change", ["move", "failover", "restart"])
@pytest.mark.parametrize("is_readable", [False, True])
def test_lag_continues_after_a_change_of_owner(make_source, directory, change, is_readable):
    cluster = make_source(1 if change == "restart" else 2)
    account = create_packed_shop(cluster)
    if is_readable:  # Every upload begins with a file in this directory.
        wait_until(lambda: (directory / "incomplete").rmdir() or True, ignored=(OSError,))
        (directory / "incomplete").touch()
    else:
        directory.rename(directory.with_name("volume"))
    insert_row(account, 2)
    commit_time = time.monotonic()
    time.sleep(2)
    if change == "move":
        account.move_to("s1")
    else:
        cluster.servers[0].kill()
        if change == "failover":
            wait_until(lambda: cluster.run_json("account", "list")["accounts"][0]["server"] == "s1")
        cluster.servers[0].start()

    def is_lag_reported():
        age = time.monotonic() - commit_time
        return cluster.run_json("archive", "status")["lag_seconds"] >= age

    wait_until(is_lag_reported)


@pytest.mark.parametrize("lost_objects", ["last_segment", "all_objects"])
def test_restore_names_an_account_whose_last_commits_are_missing(
        make_source, make_cluster, directory, lost_objects):
    cluster = make_source(1, **{"archive.pack_age": "200ms", "archive.check_interval": "2s"})
    create_packed_shop(cluster)
    wait_until(lambda: not any(directory.glob("packs/*/*")))
    wait_for_new_state(directory, "s0")
    cluster.servers[0].kill()
    segments = sorted(directory.glob("accounts/*/commits-*"))
    if lost_objects == "all_objects":
        shutil.rmtree(segments[0].parent)
    else:
        segments[-1].unlink()

    target = make_cluster(server_count=1)
    with pytest.raises(CommandError, match=r"account=acme\b.*the archive lacks sequences"):
        restore_all(target, f"file://{directory}")
    assert "acme" not in target.run("account", "list").stdout


def test_former_owner_attests_the_commits_of_its_missing_pack(make_source, make_cluster, directory):
    cluster = make_source()
    account = create_packed_shop(cluster)
    pack = max(directory.glob("packs/s0/*"))
    neighbour = create_shop(cluster, "other", "s0")
    hand_over(account)
    for row_id in (1, 2):
        states = set(directory.glob("states/s0/*"))
        insert_row(neighbour, row_id)
        wait_until(lambda: states.isdisjoint(directory.glob("states/s0/*")))
    for server in cluster.servers:
        server.kill()
    shutil.rmtree(directory / "states/s1")
    pack.unlink()

    target = make_cluster(server_count=1)
    with pytest.raises(CommandError, match=r"account=acme\b.*the archive lacks sequences"):
        restore_all(target, f"file://{directory}")
    assert read_ids(target, "other") == [1, 2]


def test_account_that_no_state_lists_may_continue_in_a_damaged_pack(
        make_source, make_cluster, directory):
    cluster = make_source(1, **{"archive.pack_age": "200ms"})
    account = create_packed_shop(cluster)
    wait_until(lambda: not any(directory.glob("packs/*/*")))
    cluster.servers[0].configure({"archive.pack_age": "1h"})
    cluster.servers[0].restart()
    wait_until_archived(cluster)
    insert_row(account, 2)
    wait_until_archived(cluster)
    cluster.servers[0].kill()
    max(directory.glob("packs/s0/*")).write_bytes(b"")
    shutil.rmtree(directory / "states")

    target = make_cluster(server_count=1)
    with pytest.raises(CommandError, match="account=acme: a damaged pack may hold") as error:
        restore_all(target, f"file://{directory}")
    with pytest.raises(CommandError, match="damaged.*key=packs/s0"):
        restore_all(target, f"file://{directory}",
                    *re.search(r"--to-time \S+Z", str(error.value))[0].split())
    assert read_ids(target, "acme") == [1]
