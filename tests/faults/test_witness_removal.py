"""A witness is replaced or removed while its log may be the only second copy of commits."""

from faults.admin import wait_until_healthy
from faults.test_second_failure import (SLOW_REPAIR, create_shop, destroy_server, find_missing_ids,
                                        get_placement, record_inserts, wait_for_inserts)
from harness import wait_until
from harness.cluster import NO_ARCHIVE

ROW_IDS = range(20)
# Only a closed connection, and no delay of a loaded machine, changes a role.
SETTINGS = SLOW_REPAIR | NO_ARCHIVE | {
    "replication.standby_timeout": "20s", "replication.lease_duration": "30s"}


def start_with_witness(make_cluster, settings):
    """Returns the account and its killed standby."""
    cluster = make_cluster(server_count=4, settings=SETTINGS | settings)
    account = create_shop(cluster)
    account.execute("ALTER TABLE shop.orders ADD body LONGBLOB")
    wait_until_healthy(cluster.directory)
    standby = cluster.get_server(get_placement(cluster)["standby"])
    standby.kill()
    account.execute("INSERT INTO shop.orders (id) VALUES (-1)")
    wait_until(lambda: get_placement(cluster)["witness"], "a witness is named")
    return account, standby


def insert_rows(account, row_bytes):
    """Inserts ROW_IDS with incompressible values. `row_bytes` is rounded down to whole KiB."""
    account.execute("SET group_concat_max_len = 2000000", *(
        f"INSERT INTO shop.orders SELECT {row_id}, GROUP_CONCAT(RANDOM_BYTES(1024) SEPARATOR '')"
        " FROM (WITH RECURSIVE r AS (SELECT 1 AS n UNION ALL SELECT n + 1 FROM r"
        f" WHERE n < {row_bytes // 1024}) SELECT n FROM r) AS numbers" for row_id in ROW_IDS))


def recover_without_owner(account, standby):
    cluster = account.cluster
    destroy_server(cluster.get_server("s0"))
    standby.start()
    # The command fails if the standby has already taken over.
    cluster.run("account", "recover", account.name, "--server", standby.name,
                "--accept-data-loss", check=False)


def assert_removal_refused(cluster, server):
    result = cluster.run("remove-server", server.name, check=False)
    assert result.returncode == 1
    assert "still holds a witness log" in result.stderr
    assert f"server={server.name} account=shop account_count=1" in result.stderr


def test_server_with_a_needed_witness_log_is_not_removed(make_cluster):
    """A new witness inherits at most 16 MiB, and the log has 20 MB."""
    account, standby = start_with_witness(make_cluster, {})
    insert_rows(account, row_bytes=1_000_000)
    witness = account.cluster.get_server(get_placement(account.cluster)["witness"])
    witness.kill()
    account.execute("INSERT INTO shop.orders (id) VALUES (-2)")  # Waits for the next witness.
    assert_removal_refused(account.cluster, witness)
    witness.start()
    recover_without_owner(account, standby)
    assert not find_missing_ids(account, ROW_IDS)


def test_current_witness_is_removed_only_with_force(make_cluster):
    account, standby = start_with_witness(make_cluster, {})
    cluster = account.cluster
    witness = cluster.get_server(get_placement(cluster)["witness"])
    cluster.get_server("s0").kill()  # No owner can replace the witness.
    witness.kill()
    assert_removal_refused(cluster, witness)
    [unused_server] = [server for server in cluster.servers
                       if server.name not in ("s0", standby.name, witness.name)]
    unused_server.kill()
    cluster.run("remove-server", unused_server.name)
    cluster.run("remove-server", witness.name, "--force")


def test_predecessor_is_removed_only_with_force(make_cluster):
    account, standby = start_with_witness(make_cluster, {})
    result = account.cluster.run("remove-server", standby.name, check=False)
    assert result.returncode == 1
    assert "still holds the only other full copy" in result.stderr
    account.cluster.run("remove-server", standby.name, "--force")


def test_recovery_from_logs_that_together_exceed_max_witness_bytes(make_cluster):
    """Each log has 820 KiB. The new owner's witness receives both before that owner serves."""
    account, standby = start_with_witness(make_cluster, {"replication.max_witness_bytes": "1MiB"})
    insert_rows(account, row_bytes=42_000)
    witness = account.cluster.get_server(get_placement(account.cluster)["witness"])
    witness.kill()
    account.execute("INSERT INTO shop.orders (id) VALUES (-2)")  # Waits for the next witness.
    witness.start()
    account.execute("INSERT INTO shop.orders SELECT id + 100, body FROM shop.orders WHERE id >= 0")
    recover_without_owner(account, standby)
    assert not find_missing_ids(account, [*ROW_IDS, *(row_id + 100 for row_id in ROW_IDS)])


def test_full_witness_log_outlives_the_owner(make_cluster):
    """The rows fill `max_witness_bytes` 19 times, and a record once named at most 16 logs."""
    account, standby = start_with_witness(make_cluster, {"replication.max_witness_bytes": "1MiB"})
    insert_rows(account, row_bytes=1_000_000)
    recover_without_owner(account, standby)
    assert not find_missing_ids(account, ROW_IDS)


def test_archive_takes_the_place_of_full_witness_logs(make_cluster, tmp_path):
    cluster = make_cluster(server_count=3, gateway_count=1, settings=SLOW_REPAIR | {
        "archive.url": f"file://{tmp_path}", "archive.upload_interval": "500ms",
        "replication.max_witness_bytes": "16KiB", "replication.restore_delay": "1s"})
    account, owner = create_shop(cluster), cluster.get_server("s0")
    with record_inserts(account) as acknowledged_ids:
        destroy_server(cluster.get_server(get_placement(cluster)["standby"]))
        # Each replacement follows the release of the log before.
        wait_until(lambda: owner.read_log().count("the account has no standby") >= 3,
                   "three witnesses have been replaced")
        destroy_server(owner)
        wait_for_inserts(acknowledged_ids)
    assert not find_missing_ids(account, acknowledged_ids)
