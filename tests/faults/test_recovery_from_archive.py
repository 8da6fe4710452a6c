"""`account recover` with commits that only the archive has."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import query_rows, wait_until
from harness.archive import hide_archive

ROW_COUNT = 20  # Of 1 MiB, so that no later witness inherits them.
DAMAGED_ROW_INDEX = 3


def read_placement(cluster):
    return cluster.run_json("account", "show", "shop", "--placement")


def test_damaged_archive_does_not_discard_a_former_witness_log(make_cluster, tmp_path):
    cluster = make_cluster(server_count=3, settings={
        "archive.url": f"file://{tmp_path}", "archive.upload_interval": "500ms",
        "replication.rebuild_delay": "10min", "replication.restore_delay": "10min"})
    account = cluster.create_account("shop", server="s0")
    account.execute("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, b LONGBLOB)")

    def get_placement(field):
        return read_placement(cluster).get(field)

    def insert_rows(indexes):
        for index in indexes:
            account.execute(f"INSERT INTO d.t VALUES ({index}, x'{os.urandom(1 << 20).hex()}')")

    def list_archived_objects():
        """Waits until they are at least as large as the rows."""
        (row_count,), = account.execute("SELECT COUNT(*) FROM d.t")

        def list_complete_objects():
            try:
                sizes = {path: path.stat().st_size for path in tmp_path.rglob("*")}
            except FileNotFoundError:  # An upload has renamed its temporary file.
                return None
            paths = {path for path, size in sizes.items() if size > 500_000}
            return paths if sum(map(sizes.get, paths)) >= row_count << 20 else None

        time.sleep(2)
        return wait_until(list_complete_objects)

    standby = cluster.get_server(wait_until(lambda: get_placement("standby")))
    standby.kill()
    witness = cluster.get_server(wait_until(lambda: get_placement("witness")))
    insert_rows(range(DAMAGED_ROW_INDEX))
    earlier_objects = list_archived_objects()
    insert_rows([DAMAGED_ROW_INDEX])
    damaged_objects = list_archived_objects() - earlier_objects
    insert_rows(range(DAMAGED_ROW_INDEX + 1, ROW_COUNT))
    # Only the archive has the commits between this log and the next.
    witness.kill()
    wait_until(lambda: get_placement("commits_alone"))
    insert_rows(range(ROW_COUNT, 2 * ROW_COUNT))
    witness.start()
    wait_until(lambda: get_placement("witness") and not get_placement("commits_alone"))
    insert_rows([2 * ROW_COUNT])
    list_archived_objects()

    cluster.servers[0].kill()
    shutil.rmtree(cluster.servers[0].data_directory)
    for path in filter(os.path.exists, damaged_objects):
        with open(path, "r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(b"damage")
    standby.start()
    wait_until(lambda: cluster.run("account", "recover", "--lost-server", "s0",
                                   "--accept-data-loss", check=False).returncode == 0)
    rows = account.execute(f"SELECT COUNT(*) FROM d.t WHERE id < {ROW_COUNT}")
    assert rows[0][0] == ROW_COUNT


def start_without_standby(make_cluster, tmp_path, settings):
    """Returns the cluster, its account with an empty table, and the killed standby."""
    cluster = make_cluster(server_count=3, settings={
        "archive.url": f"file://{tmp_path}", "archive.upload_interval": "500ms",
        "replication.rebuild_delay": "10min", "replication.restore_delay": "10min", **settings})
    account = cluster.create_account("shop", server="s0")
    account.execute("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    standby = cluster.get_server(wait_until(lambda: read_placement(cluster).get("standby")))
    standby.kill()
    return cluster, account, standby


def insert_archived_rows(cluster, account, indexes):
    account.execute(*(f"INSERT INTO d.t VALUES ({index})" for index in indexes))
    # The command also fails for the servers that are down.
    wait_until(lambda: cluster.run_json("archive", "status", check=False)["lag_seconds"] == 0)


def recover_rows(cluster, account, server):
    """Returns the number of rows after a recovery on `server`."""
    cluster.run("account", "recover", "shop", "--server", server.name, "--accept-data-loss")
    return account.execute("SELECT COUNT(*) FROM d.t")[0][0]


def erase_server(server):
    server.kill()
    shutil.rmtree(server.data_directory)


@pytest.mark.parametrize("has_witness", [True, False])
def test_recovery_takes_the_archived_commits_of_lost_disks(make_cluster, tmp_path, has_witness):
    cluster, account, standby = start_without_standby(make_cluster, tmp_path, {})
    witness = cluster.get_server(wait_until(lambda: read_placement(cluster).get("witness")))
    if not has_witness:
        erase_server(witness)
        wait_until(lambda: read_placement(cluster).get("commits_alone"))
    insert_archived_rows(cluster, account, range(ROW_COUNT))
    erase_server(cluster.servers[0])
    if has_witness:
        erase_server(witness)
    standby.start()
    assert recover_rows(cluster, account, standby) == ROW_COUNT


def test_recovery_starts_from_the_snapshot_of_an_erasure(make_cluster, tmp_path):
    cluster, account, standby = start_without_standby(make_cluster, tmp_path, {})
    witness = cluster.get_server(wait_until(lambda: read_placement(cluster).get("witness")))
    erase_server(witness)
    wait_until(lambda: read_placement(cluster).get("commits_alone"))
    insert_archived_rows(cluster, account, range(ROW_COUNT))
    # It fails as incomplete, after it has replaced the archived commits.
    cluster.run("log", "discard", "shop", "--archive", "--accept-history-loss", check=False)
    insert_archived_rows(cluster, account, [ROW_COUNT])
    erase_server(cluster.servers[0])
    standby.start()
    assert recover_rows(cluster, account, standby) == ROW_COUNT + 1


def test_status_shows_no_archive_gap_for_an_account_that_does_not_serve(make_cluster, tmp_path):
    cluster, account, _ = start_without_standby(make_cluster, tmp_path, {})
    witness = cluster.get_server(wait_until(lambda: read_placement(cluster).get("witness")))
    insert_archived_rows(cluster, account, [1])
    cluster.servers[0].kill()
    witness.kill()
    cluster.servers[0].start()
    entry, = cluster.run_json("status")["degraded_accounts"]
    assert (entry["problem"], entry["archive_gap"]) == ("not_serving", None)


@pytest.mark.parametrize("scenario", ["owner_down", "set_aside", "archive_erased"])
def test_recovery_keeps_a_last_commit_that_an_earlier_recovery_omitted(
        make_cluster, tmp_path, scenario):
    cluster, account, standby = start_without_standby(make_cluster, tmp_path, {})
    owner = cluster.servers[0]
    witness = cluster.get_server(wait_until(lambda: read_placement(cluster).get("witness")))
    account.execute("INSERT INTO d.t VALUES (1)")  # In doubt after the owner's crash.
    witness.pause()
    owner.kill()
    witness.kill()
    standby.start()
    with hide_archive(cluster):
        assert recover_rows(cluster, account, standby) == 0
    insert_archived_rows(cluster, account, range(10, 15))
    if scenario == "archive_erased":
        cluster.run("log", "discard", "shop", "--archive", "--accept-history-loss", check=False)
    if scenario != "owner_down":
        # Otherwise the former owner's server gets a standby, which takes over.
        cluster.run("account", "placement", "shop", "--copies", 1)
        owner.start()
        wait_until(lambda: cluster.run_json("status")["unexplained_copies"])
    standby.kill()
    if scenario == "owner_down":
        owner.start()
    wait_until(lambda: cluster.run("account", "recover", "shop", "--server", owner.name,
                                   "--accept-data-loss", check=False).returncode == 0)
    assert account.execute("SELECT id FROM d.t") == [(1,)]


def test_recovery_prefers_the_newest_lineage_to_a_longer_set_aside_copy(make_cluster):
    cluster = make_cluster(server_count=2, settings={"archive.url": ""})
    account = cluster.create_account("shop", server="s0")
    account.execute("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    former_owner, owner = cluster.servers
    wait_until(lambda: read_placement(cluster).get("standby"))
    owner.kill()
    account.execute(*(f"INSERT INTO d.t VALUES ({index})" for index in range(ROW_COUNT)))
    former_owner.kill()
    owner.start()
    assert recover_rows(cluster, account, owner) == 0
    account.execute("INSERT INTO d.t VALUES (-1)")
    former_owner.start()
    wait_until(lambda: read_placement(cluster).get("standby"))
    former_owner.kill()
    wait_until(lambda: not read_placement(cluster).get("standby"))
    erase_server(owner)
    former_owner.start()
    assert recover_rows(cluster, account, former_owner) == 1


def test_recovery_restores_no_snapshot_if_the_logs_are_complete(make_cluster, tmp_path):
    cluster, account, standby = start_without_standby(make_cluster, tmp_path, {})
    witness = cluster.get_server(wait_until(lambda: read_placement(cluster).get("witness")))
    insert_archived_rows(cluster, account, range(ROW_COUNT))
    cluster.run("log", "discard", "shop", "--archive", "--accept-history-loss", check=False)
    witness.pause()
    cluster.servers[0].kill()
    witness.restart()
    standby.start()
    assert recover_rows(cluster, account, standby) == ROW_COUNT
    # A copy that is restored from the snapshot has no earlier change log.
    assert len(account.read_change_log("d")) > ROW_COUNT


def recover_account(cluster, server):
    """Returns the output of the first successful `account recover` on `server`."""
    def run_command():
        result = cluster.run("account", "recover", "shop", "--server", server.name,
                             "--accept-data-loss", check=False)
        return result.returncode == 0 and result.stdout

    return wait_until(run_command)


def read_ids(account):
    return [row[0] for row in account.execute("SELECT id FROM d.t ORDER BY id")]


def test_recovery_keeps_commits_after_a_lossless_recovery(make_cluster, tmp_path):
    cluster, account, standby = start_without_standby(make_cluster, tmp_path, {})
    owner = cluster.servers[0]
    witness = cluster.get_server(wait_until(lambda: read_placement(cluster).get("witness")))
    insert_archived_rows(cluster, account, range(5))
    connection = account.connect("d", "s0")
    query_rows(connection, "SELECT * FROM t")
    witness.pause()
    with ThreadPoolExecutor() as pool:
        insert = pool.submit(query_rows, connection, "INSERT INTO t VALUES (99)")
        time.sleep(0.15)
        owner.kill()
        witness.kill()
        assert insert.exception()
    witness.start()
    standby.start()
    assert "any commits after" not in recover_account(cluster, standby)
    witness.kill()  # Otherwise its server gets a standby, which takes over.
    insert_archived_rows(cluster, account, range(5, 20))
    erase_server(standby)
    owner.start()
    recover_account(cluster, owner)
    assert read_ids(account) == list(range(20))


def test_recovery_of_an_outdated_copy_uses_the_snapshot(make_cluster, tmp_path):
    cluster, account, standby = start_without_standby(make_cluster, tmp_path, {})
    owner = cluster.servers[0]
    witness = cluster.get_server(wait_until(lambda: read_placement(cluster).get("witness")))
    insert_archived_rows(cluster, account, range(5))
    witness.pause()
    owner.kill()
    witness.kill()
    standby.start()
    recover_account(cluster, standby)
    assert read_ids(account) == list(range(5))
    insert_archived_rows(cluster, account, range(5, 20))
    cluster.run("log", "discard", "shop", "--archive", "--accept-history-loss", check=False)
    insert_archived_rows(cluster, account, [20])
    cluster.run("account", "placement", "shop", "--copies", 1)
    owner.start()
    wait_until(lambda: cluster.run_json("status")["unexplained_copies"])
    erase_server(standby)
    recover_account(cluster, owner)
    assert read_ids(account) == list(range(21))


@pytest.mark.parametrize("restarts_witness", [True, False], ids=["restart", "takeover"])
def test_recovery_uses_the_snapshot_for_a_damaged_log(make_cluster, tmp_path, restarts_witness):
    cluster, account, standby = start_without_standby(make_cluster, tmp_path, {})
    witness = cluster.get_server(wait_until(lambda: read_placement(cluster).get("witness")))
    account.execute("CREATE TABLE d.u (b TEXT)", "INSERT INTO d.u VALUES ('damage marker')")
    insert_archived_rows(cluster, account, range(20))
    cluster.run("log", "discard", "shop", "--archive", "--accept-history-loss", check=False)
    insert_archived_rows(cluster, account, [20])
    path = wait_until(lambda: [path for path in witness.data_directory.glob("shared/*.parts")
                               if b"damage marker" in path.read_bytes()])[0]
    if restarts_witness:
        witness.pause()
    erase_server(cluster.servers[0])
    if restarts_witness:
        witness.restart()
    with open(path, "r+b") as file:
        file.seek(path.read_bytes().index(b"damage marker"))
        file.write(b"X")
    standby.start()
    time.sleep(4)
    recover_account(cluster, standby)
    assert read_ids(account) == list(range(21))
