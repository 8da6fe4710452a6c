"""The archive repairs damaged objects, and a restore does without those that it does not need."""

import fcntl
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.archive import (create_packed_shop, damage_object, hand_over, insert_row, read_ids,
                             read_problems, restore_all, wait_until_archived)

SETTINGS = {"archive.upload_interval": "100ms"}


def list_objects(cluster, pattern):
    return sorted((cluster.directory / "archive").glob(pattern))


def restore_into_new_cluster(make_cluster, cluster):
    target = make_cluster(server_count=1)
    restore_all(target, f"file://{cluster.directory}/archive")
    return target


def test_damaged_marker_is_replaced_and_stops_no_restore(make_cluster):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    account = create_packed_shop(cluster)
    damage_object(cluster.directory / "archive/cluster")
    insert_row(account, 2)
    wait_until_archived(cluster)
    cluster.stop()
    damage_object(cluster.directory / "archive/cluster")
    assert read_ids(restore_into_new_cluster(make_cluster, cluster), "acme") == [1, 2]


@pytest.mark.parametrize("kind", ["part", "snapshot"])
def test_restore_falls_back_from_damaged_snapshots(make_cluster, kind):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    account = create_packed_shop(cluster)
    for command in ("drop", "undrop", "drop", "undrop"):  # Each uploads a snapshot.
        cluster.run("account", command, "acme")
        wait_until_archived(cluster)
    insert_row(account, 2)
    wait_until_archived(cluster)
    cluster.stop()
    assert len(list_objects(cluster, "accounts/*/snapshot-*")) == 4
    for path in list_objects(cluster, f"accounts/*/{kind}-*"):
        damage_object(path)
    assert read_ids(restore_into_new_cluster(make_cluster, cluster), "acme") == [1, 2]


@pytest.mark.parametrize("kind", ["part", "snapshot"])
def test_restore_from_an_account_falls_back_from_damaged_snapshots(make_cluster, kind):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    account = create_packed_shop(cluster)
    for command in ("drop", "undrop"):
        cluster.run("account", command, "acme")
        wait_until_archived(cluster)
    insert_row(account, 2)
    sequence = account.get_status()["sequence"]
    cluster.run("log", "discard", "acme", "--accept-history-loss")
    for path in list_objects(cluster, f"accounts/*/{kind}-*"):
        damage_object(path)
    cluster.run("restore", "copy", "--from-account", "acme", "--to-sequence", sequence)
    assert read_ids(cluster, "copy") == [1, 2]


@pytest.mark.parametrize("has_index", [False, True])
def test_new_owner_replaces_a_damaged_pack_of_its_predecessor(make_cluster, has_index):
    cluster = make_cluster(server_count=2, settings=SETTINGS)
    account = create_packed_shop(cluster)
    pack = list_objects(cluster, "packs/s0/*")[-1]
    hand_over(account)
    # The state that s0 writes at its start names the pack's accounts.
    states = list_objects(cluster, "states/s0/*")
    cluster.servers[0].restart()
    wait_until(lambda: list_objects(cluster, "states/s0/*") != states)
    damage_object(pack) if has_index else pack.write_bytes(b"")
    cluster.servers[0].configure({"archive.check_interval": "500ms"})
    cluster.servers[0].restart()
    wait_until(lambda: not pack.exists())
    wait_until(lambda: not read_problems(cluster) and not list_objects(cluster, "erasures/*"))
    cluster.stop(force=True)
    assert read_ids(restore_into_new_cluster(make_cluster, cluster), "acme") == [1]


@pytest.mark.parametrize("owner", ["s0", "s1"])
def test_erasure_includes_the_packs_of_a_server_that_is_removed_later(make_cluster, owner):
    cluster = make_cluster(server_count=3, settings=SETTINGS)
    account = create_packed_shop(cluster, owner)
    hand_over(account)
    cluster.get_server(owner).kill()
    wait_until(lambda: account.get_status()["standby"] != owner)
    cluster.run("account", "drop", "acme", "--purge")
    wait_until(lambda: list_objects(cluster, "erasures/*"))
    time.sleep(1)  # The other servers do their part, which no command shows while one is down.
    assert list_objects(cluster, f"packs/{owner}/*")

    cluster.run("remove-server", owner, "--force")
    wait_until_archived(cluster)
    assert not list_objects(cluster, f"packs/{owner}/*")


def test_erasure_gets_segments_from_the_next_owner(make_cluster):
    cluster = make_cluster(server_count=2, settings=SETTINGS)
    hand_over(create_packed_shop(cluster))
    assert list_objects(cluster, "packs/s0/*")
    # An erasure that overlaps a pack entry whose last commit no snapshot or segment has.
    (account_directory,) = list_objects(cluster, "accounts/*")
    account_id = int(account_directory.name, 16)
    marker = cluster.directory / f"archive/erasures/erase-{account_id:x}-ffff-0"
    marker.parent.mkdir(exist_ok=True)
    marker.touch()

    wait_until(lambda: not list_objects(cluster, "packs/s0/*"))
    wait_until_archived(cluster)
    assert read_ids(restore_into_new_cluster(make_cluster, cluster), "acme") == [1]


def test_check_that_spans_a_drop_does_not_archive_the_former_name(make_cluster):
    cluster = make_cluster(server_count=1, settings=SETTINGS | {
        "archive.check_interval": "500ms", "archive.pack_age": "100ms"})
    create_packed_shop(cluster)
    wait_until(lambda: not list_objects(cluster, "packs/*/*"))
    with open(list_objects(cluster, "accounts/*/commits-*")[-1]) as file:
        # The lease suspends the next check when it opens the segment.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        wait_until(lambda: fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0,
                   ignored=(BlockingIOError,))
        wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        cluster.run("account", "drop", "acme")
        time.sleep(1)  # An update under the new name could end meanwhile.
    wait_until_archived(cluster)
    time.sleep(1)  # So could the suspended one now.
    assert len(list_objects(cluster, "accounts/*/snapshot-*")) == 1


def test_verify_starts_again_if_objects_are_replaced_under_it(make_cluster):
    cluster = make_cluster(server_count=1, settings=SETTINGS | {"archive.pack_age": "100ms"})
    account = create_packed_shop(cluster)
    cluster.run("log", "discard", "acme", "--accept-history-loss")
    wait_until(lambda: not list_objects(cluster, "packs/*/*"))
    first, *_, last = list_objects(cluster, "accounts/*/commits-*")

    with ThreadPoolExecutor() as pool, open(first) as file:
        # The lease makes the server wait when it opens the file, which is after its listing.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        verification = pool.submit(account.verify)
        wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        last.rename(last.with_name(last.name.rsplit("-", 1)[0] + "-1"))  # Another nonce
    assert verification.result()["copies"][0]["origin"] == "empty"


@pytest.mark.parametrize("kind, is_missing", [
    ("part", True), ("snapshot", True), ("name", True), ("name", False)])
def test_check_reports_an_object_that_only_an_earlier_time_needs(make_cluster, kind, is_missing):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    account = create_packed_shop(cluster)
    cluster.run("account", "drop", "acme")
    wait_until_archived(cluster)
    path = list_objects(cluster, f"accounts/*/{kind}-*")[0]
    cluster.run("account", "undrop", "acme")
    insert_row(account, 2)
    wait_until_archived(cluster)
    path.unlink() if is_missing else damage_object(path)
    cluster.servers[0].configure({"archive.check_interval": "3s"})
    cluster.servers[0].restart()
    wait_until(lambda: "found damage" in read_problems(cluster), "the check reports the object")
    wait_until_archived(cluster)


@pytest.mark.parametrize("is_missing", [False, True])
def test_check_rewrites_the_copy_of_a_login_change(make_cluster, is_missing):
    cluster = make_cluster(server_count=1, settings=SETTINGS | {
        "archive.check_interval": "500ms", "archive.pack_age": "100ms"})
    create_packed_shop(cluster)
    cluster.run("account", "password", "acme", "--password", "replacement")
    wait_until_archived(cluster)
    wait_until(lambda: not list_objects(cluster, "packs/*/*"), "segments have replaced the packs")
    (path,) = list_objects(cluster, "accounts/*/logins-*")
    contents = path.read_bytes()
    path.unlink() if is_missing else damage_object(path)
    wait_until(lambda: path.read_bytes() == contents, ignored=(FileNotFoundError,))
