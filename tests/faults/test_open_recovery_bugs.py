"""`account recover` omits commits that the archive has. The faults depend on timing."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.test_recovery_from_archive import (erase_server, insert_archived_rows, read_placement,
                                               start_without_standby)
from harness import query_rows, wait_until


def recover_account(cluster, server):
    """Returns the output of the first successful `account recover` on `server`."""
    def run_command():
        result = cluster.run("account", "recover", "shop", "--server", server.name,
                             "--accept-data-loss", check=False)
        return result.returncode == 0 and result.stdout

    return wait_until(run_command)


def read_ids(account):
    return [row[0] for row in account.execute("SELECT id FROM d.t ORDER BY id")]


@pytest.mark.xfail(strict=False, reason=(
    "journal/bugs/recover_prefers_unacknowledged_tail.md"))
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


@pytest.mark.xfail(strict=False, reason=(
    "journal/bugs/recover_skips_snapshot_for_outdated_copy.md"))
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


@pytest.mark.parametrize("restarts_witness", [
    pytest.param(True, id="restart"),
    pytest.param(False, id="takeover", marks=pytest.mark.xfail(
        reason="journal/bugs/recover_skips_snapshot_for_damaged_witness.md")),
])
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
