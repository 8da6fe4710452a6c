"""A drain of an account's witness leaves a second disk for every commit."""

from contextlib import suppress

from faults.admin import wait_until_healthy
from faults.test_second_failure import (SLOW_REPAIR, create_shop, destroy_server, find_missing_ids,
                                        get_placement)
from faults.test_witness_removal import recover_without_owner
from harness import wait_until
from harness.cluster import NO_ARCHIVE

# Only a closed connection, and no delay of a loaded machine, changes a role.
SETTINGS = SLOW_REPAIR | NO_ARCHIVE | {
    "replication.standby_timeout": "20s", "replication.lease_duration": "30s"}


def start_witness_drain(cluster):
    """Returns the account, its killed standby and its draining witness."""
    account = create_shop(cluster)
    wait_until_healthy(cluster.directory)
    standby = cluster.get_server(get_placement(cluster)["standby"])
    standby.kill()
    account.execute("INSERT INTO shop.orders VALUES (1)")
    witness = cluster.get_server(wait_until(lambda: get_placement(cluster)["witness"]))
    cluster.spawn("drain", witness.name)
    wait_until(lambda: any(server["draining"] for server in cluster.run_json("status")["servers"]),
               "the witness is draining")
    return account, standby, witness


def test_draining_witness_without_a_successor_logs_commits(make_cluster):
    cluster = make_cluster(server_count=3, settings=SETTINGS)
    account, standby, witness = start_witness_drain(cluster)
    # An owner that keeps its witness shows no reaction to the heartbeat that reports the drain.
    with suppress(TimeoutError):
        wait_until(lambda: get_placement(cluster)["witness"] != witness.name, timeout=5)
    account.execute("INSERT INTO shop.orders VALUES (2)")
    recover_without_owner(account, standby)
    assert not find_missing_ids(account, [1, 2])


def test_draining_witness_logs_commits_again_after_its_restart(make_cluster):
    cluster = make_cluster(server_count=3, settings=SETTINGS)
    account, standby, witness = start_witness_drain(cluster)
    witness.kill()
    account.execute("INSERT INTO shop.orders VALUES (2)")
    witness.start()
    wait_until(lambda: not get_placement(cluster)["commits_alone"], "the witness has caught up")
    account.execute("INSERT INTO shop.orders VALUES (3)")
    recover_without_owner(account, standby)
    assert not find_missing_ids(account, [1, 2, 3])


def test_draining_witness_takes_over_from_the_archive(make_cluster, tmp_path):
    cluster = make_cluster(server_count=3, settings=SETTINGS | {
        "archive.url": f"file://{tmp_path}", "replication.restore_delay": "1s"})
    account, standby, witness = start_witness_drain(cluster)
    wait_until(lambda: cluster.run_json("status")["degraded_accounts"][0]["archive_gap"] == 0)
    destroy_server(cluster.get_server("s0"))
    wait_until(lambda: get_placement(cluster)["server"] == witness.name, "the witness takes over")
    assert not find_missing_ids(account, [1])
    standby.start()
    wait_until(lambda: get_placement(cluster)["server"] == standby.name, "the drain goes on")
    assert not find_missing_ids(account, [1])
