"""`account recover --from-archive` fetches the archived commits that the remaining copy lacks."""

import shutil

import pytest

from harness import CommandError, query_rows, wait_until
from harness.archive import create_shop, insert_row, wait_until_archived
from test_disk_faults import restore_image, take_image, wait_for_problem

SETTINGS = {"storage.wal_segment_size": "1MiB", "archive.upload_interval": "100ms"}


def recover_account(cluster, server_name="s0"):
    return cluster.run_json("account", "recover", "acme", "--server", server_name,
                            "--from-archive", "--accept-data-loss")


def read_ids(account):
    return [row[0] for row in account.execute("SELECT id FROM shop.t ORDER BY id")]


def check_recovered_account(account, expected_ids):
    assert read_ids(account) == expected_ids
    insert_row(account, 100)
    wait_until_archived(account.cluster)
    account.cluster.get_server(account.get_owner()).restart()
    assert read_ids(account) == [*expected_ids, 100]
    account.verify()


def roll_back_to_undetected_image(cluster, account):
    """Archives rows 2 and 3, and leaves the stopped server with an image from before them."""
    server = cluster.servers[0]
    insert_row(account, 1)
    wait_until_archived(cluster)
    with account.connect() as connection:
        cluster.etcd_members[0].kill()  # The server cannot renew its watermark.
        image = take_image(server)
        for row_id in (2, 3):
            query_rows(connection, f"INSERT INTO shop.t VALUES ({row_id}, 'archived')")
    wait_until(lambda: server.read_metrics()["tenantdb_archive_lag_seconds"] == 0)
    server.kill()
    restore_image(server, image)
    cluster.etcd_members[0].start()


@pytest.mark.parametrize("pack_age", ["100ms", "6h"], ids=["segment", "pack"])
def test_recent_image_gets_its_archived_commits_back(make_cluster, pack_age):
    cluster = make_cluster(server_count=1, copies=1,
                           settings=SETTINGS | {"archive.pack_age": pack_age})
    account = create_shop(cluster, "acme")
    roll_back_to_undetected_image(cluster, account)
    cluster.servers[0].start()
    wait_for_problem(cluster, "needs_recovery")
    recover_account(cluster)
    check_recovered_account(account, [1, 2, 3])
    assert cluster.run_json("status")["unexplained_copies"] == []


def test_image_that_has_committed_is_set_aside(make_cluster):
    cluster = make_cluster(server_count=1, copies=1, settings=SETTINGS)
    account = create_shop(cluster, "acme")
    roll_back_to_undetected_image(cluster, account)
    archive_directory = cluster.directory / "archive"
    absent_directory = archive_directory.rename(cluster.directory / "absent")
    cluster.servers[0].start()
    for row_id in (4, 5, 6):
        insert_row(account, row_id)
    absent_directory.rename(archive_directory)
    wait_for_problem(cluster, "needs_recovery")
    recover_account(cluster)
    wait_until(lambda: cluster.run_json("status")["unexplained_copies"], "the copy is set aside")
    check_recovered_account(account, [1, 2, 3])


def test_copy_that_is_ahead_of_the_archive_is_kept(make_cluster):
    cluster = make_cluster(server_count=2, settings=SETTINGS)
    account = create_shop(cluster, "acme", "s0")
    insert_row(account, 1)
    wait_until_archived(cluster)
    archive_directory = cluster.directory / "archive"
    absent_directory = archive_directory.rename(cluster.directory / "absent")
    insert_row(account, 2)
    cluster.stop(force=True)
    cluster.etcd_members[0].start()
    cluster.get_server("s1").start()
    with pytest.raises(CommandError, match="archive"):
        recover_account(cluster, "s1")
    absent_directory.rename(archive_directory)
    recover_account(cluster, "s1")
    assert read_ids(account) == [1, 2]


def test_removed_standby_gets_the_commits_of_the_archive_and_the_witness(make_cluster):
    cluster = make_cluster(settings=SETTINGS | {
        "replication.rebuild_delay": "10min", "replication.restore_delay": "10min"})
    account, owner = create_shop(cluster, "acme", "s0"), cluster.get_server("s0")
    standby = cluster.get_server(
        cluster.run_json("account", "show", "acme", "--placement")["standby"])
    [witness] = [server for server in cluster.servers if server not in (owner, standby)]
    standby.kill()
    insert_row(account, 1)
    wait_until(lambda: owner.read_metrics()["tenantdb_archive_lag_seconds"] == 0)
    archive_directory = cluster.directory / "archive"
    absent_directory = archive_directory.rename(cluster.directory / "absent")
    insert_row(account, 2)
    owner.kill()
    absent_directory.rename(archive_directory)
    witness.restart()  # It can no longer enable a takeover.
    standby.start()
    recover_account(cluster, standby.name)
    assert read_ids(account) == [1, 2]


def test_empty_disk_gets_the_commits_that_an_earlier_owner_has_packed(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, settings=SETTINGS)
    account, server = create_shop(cluster, "acme", "s1"), cluster.get_server("s0")
    wait_until_archived(cluster)
    insert_row(account, 1)
    wait_until_archived(cluster)
    cluster.run("move", "acme", "--to", "s0")
    insert_row(account, 2)
    wait_until_archived(cluster)
    server.kill()
    shutil.rmtree(server.data_directory)
    server.start()
    cluster.run("drain", "s0", "--cancel")  # Confirms the new disk.
    recover_account(cluster)
    check_recovered_account(account, [1, 2])
