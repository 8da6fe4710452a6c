"""An owner with damaged files, whose standby has to replace it."""

import os
import time

import pymysql
import pytest

from harness import query_rows, wait_until
from harness.archive import wait_until_archived
from harness.directory_loss import wait_until_healthy

ROW_COUNT = 100


def test_returned_standby_replaces_a_damaged_owner(make_cluster):
    cluster = make_cluster(server_count=3, settings={"replication.rebuild_delay": "1s"})
    account, owner = cluster.create_account(server="s0"), cluster.servers[0]
    account.execute(
        "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, body BLOB)",
        *(f"INSERT d.t VALUES ({index}, x'{os.urandom(10_000).hex()}')"
          for index in range(ROW_COUNT)))
    wait_until_healthy(cluster)
    standby_name = cluster.run_json("account", "show", account.name, "--placement")["standby"]
    standby, spare_server = sorted(
        cluster.servers[1:], key=lambda server: server.name != standby_name)
    spare_server.kill()
    standby.kill()
    account.execute("CREATE TABLE d.later (id INT)")
    owner.terminate()
    path = max(owner.data_directory.glob("accounts/*/engine/*.sst"), key=os.path.getsize)
    with open(path, "r+b") as file:
        file.seek(path.stat().st_size // 2)
        file.write(b"garbage!")
    spare_server.start()
    owner.start()
    wait_until(lambda: "a snapshot arrived damaged" in owner.read_log(), "a new copy has failed")
    time.sleep(2)  # Exceeds `rebuild_delay`.
    standby.start()

    def are_all_rows_readable():
        with account.connect(server="s0") as connection:
            assert query_rows(connection, "SELECT * FROM d.later") == []
            return len(query_rows(connection, "SELECT CRC32(body) FROM d.t")) == ROW_COUNT

    wait_until(are_all_rows_readable, "the intact copy serves", ignored=(pymysql.Error,))


@pytest.mark.parametrize("fault", ["damaged", "unreadable", "missing_shared_file"])
def test_first_login_to_a_closed_damaged_account_reaches_the_standby(make_cluster, tmp_path, fault):
    cluster = make_cluster(server_count=2, settings={
        "storage.open_accounts_memory": "0B", "storage.checkpoint_interval": "100ms"})
    account, owner = cluster.create_account(server="s0"), cluster.servers[0]
    account.execute("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    wait_until_healthy(cluster)
    cluster.run("snapshot", "create", account.name, "--output", tmp_path / "snapshot")
    account.execute("INSERT d.t VALUES (1)")
    wait_until_archived(cluster)  # Until then the archiver could open the account again.

    def is_closed_and_checkpointed():
        metrics = owner.read_metrics()
        return metrics["tenantdb_copies_open"] == metrics["tenantdb_wal_recovery_bytes"] == 0

    wait_until(is_closed_and_checkpointed)
    (current_path,) = owner.data_directory.glob("accounts/*/engine/CURRENT")
    if fault == "damaged":
        current_path.write_text("garbage")
    elif fault == "unreadable":
        current_path.unlink()
        current_path.mkdir()
    else:
        for path in owner.data_directory.glob("shared/*"):
            path.unlink(missing_ok=True)
    with account.connect(server="s0") as connection:
        assert query_rows(connection, "SELECT id FROM d.t") == [(1,)]
    assert account.get_owner() == "s1"
