"""Servers fail while a large transaction is being staged."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pymysql
import pytest

from harness import query_rows, wait_until

DATABASES = ("shop", "ledger")
ROW_COUNT = 1500
VALUE_BYTES = 10_000
IMAGE_BYTES = 2 * len(DATABASES) * ROW_COUNT * VALUE_BYTES


def create_tables(account):
    rows = ",".join(f"({index}, 0, REPEAT('a', {VALUE_BYTES}))" for index in range(ROW_COUNT))
    for database in DATABASES:
        account.execute(
            f"CREATE DATABASE {database}",
            f"CREATE TABLE {database}.pages (id INT PRIMARY KEY, version INT, body TEXT)",
            f"INSERT INTO {database}.pages VALUES {rows}",
        )


def list_fragment_files(server):
    return {path.name for path in server.data_directory.glob("accounts/*/log/*.fragments")}


def count_staged_bytes(server, committed_files):
    paths = server.data_directory.glob("accounts/*/log/*.fragments")
    return sum(path.stat().st_size for path in paths if path.name not in committed_files)


def try_transaction(connection):
    """Returns the set of versions that the client may find afterwards."""
    try:
        query_rows(connection, "BEGIN")
        for database in DATABASES:
            query_rows(connection, f"UPDATE {database}.pages SET version = 1")
        query_rows(connection, "COMMIT")
    except pymysql.OperationalError as error:
        return {0} if error.args[0] < 2000 else {0, 1}
    return {1}


def check_outcome(account, possible_versions):
    """Returns the version that both databases and both change logs agree on."""
    versions, transaction_ids = set(), []
    for database in DATABASES:
        ((version, row_count),) = account.execute(
            f"SELECT version, COUNT(*) FROM {database}.pages GROUP BY version"
        )
        log = account.read_change_log(database, "--from", 4)
        assert row_count == ROW_COUNT and [commit["position"] for commit in log] == [4] * version
        for commit in log:
            assert [(change["before"]["version"], change["after"]["version"])
                    for change in commit["changes"]] == [("0", "1")] * ROW_COUNT
        versions.add(version)
        transaction_ids.append([commit["transaction_id"] for commit in log])
    (version,) = versions
    assert version in possible_versions and transaction_ids[0] == transaction_ids[1]
    return version


@pytest.mark.parametrize("copies, moves, killed_names", [
    (2, False, ["s0"]), (2, False, ["s1"]), (2, False, ["s0", "s1"]), (1, False, ["s0"]),
    (1, True, ["s0"]), (1, True, ["s1"]),
], ids=["owner", "standby", "both", "only_copy", "move_source", "move_destination"])
@pytest.mark.parametrize("min_bytes", [1, IMAGE_BYTES - 10**6], ids=["first_batch", "last_batch"])
def test_staged_transaction_is_atomic_when_servers_fail(
        make_cluster, copies, moves, killed_names, min_bytes):
    cluster = make_cluster(server_count=2, copies=copies,
                           settings={"storage.account_flush_size": "4MiB"})
    owner, replica = cluster.servers
    account = cluster.create_account(server=owner.name)
    create_tables(account)
    committed_files = list_fragment_files(owner)

    with account.connect() as connection, ThreadPoolExecutor(1) as executor:
        commit = executor.submit(try_transaction, connection)
        if moves:
            cluster.spawn("move", account.name, "--to", replica.name)
        observed = replica if copies == 2 else owner
        # A cutover can abandon the file.
        with suppress(FileNotFoundError):
            while count_staged_bytes(observed, committed_files) < min_bytes and not commit.done():
                pass
        for name in killed_names:
            cluster.get_server(name).kill()
        cluster.start()
        possible_versions = commit.result()

    wait_until(lambda: not cluster.run_json("status")["degraded_accounts"])
    if moves:
        account.move_to(replica.name)
    version = check_outcome(account, possible_versions)
    assert len(account.verify()["copies"]) == copies
    cluster.stop()
    for server in [replica] if moves else cluster.servers[:copies]:
        assert len(list_fragment_files(server) - committed_files) == version
