"""Statements that change no row but need a commit, on an owner whose disk is full."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import query_rows, wait_until
from harness.shop import (
    ROLLED_BACK, create_shop, kill_owner, open_session, wait_for_standby, wait_for_statement,
)
from harness.small_file_systems import fill_file_system
from harness.sql import get_error_number
from test_disk_budget import mount_small_file_system

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a file system requires root")

DISK_FULL, INTERRUPTED = 1021, 1317
FILE_SYSTEM_BYTES = 400 << 20


def fill_disk(cluster, server):
    """Returns once `server` refuses a DELETE, which may use half of the free-space margin."""
    probe_account = cluster.create_account(server=server.name)
    probe_account.execute(
        "CREATE DATABASE d", "CREATE TABLE d.t (n INT)",
        "INSERT INTO d.t VALUES " + ", ".join(["()"] * 1000))
    # The allocation gets ENOSPC if the server creates a WAL segment at the same time.
    wait_until(
        lambda: fill_file_system(server.data_directory, free_bytes=1 << 20) is None,
        "the filler file is allocated", ignored=(OSError,))
    with probe_account.connect() as connection:
        wait_until(
            lambda: get_error_number(connection, "DELETE FROM d.t LIMIT 1") == DISK_FULL,
            f"a DELETE on server={server.name} gets error {DISK_FULL}")


def lock_after_abort(connection):
    """Aborts the open transaction, and returns the error number of a new one's locking read."""
    connection.close()
    connection.connect()
    connection.begin()
    return get_error_number(connection, "SELECT * FROM stock FOR UPDATE")


def kill_own_statement(connection):
    return get_error_number(connection, f"KILL QUERY {connection.thread_id()}")


def test_replay_is_rolled_back_after_a_conflicting_lock_on_a_full_disk(make_cluster):
    cluster = make_cluster(start=False, server_count=2, gateway_count=1)
    intermediate_owner = cluster.servers[1]
    lock_statement = "SELECT id FROM stock WHERE id = 0 FOR UPDATE"
    with mount_small_file_system(intermediate_owner.data_directory, FILE_SYSTEM_BYTES):
        cluster.start()
        shop = create_shop(cluster)
        connection = open_session(shop, "BEGIN", lock_statement)
        cluster.gateways[0].pause()
        kill_owner(shop).start()
        wait_for_standby(shop)
        fill_disk(cluster, intermediate_owner)
        with open_session(shop, member=intermediate_owner.name) as other_connection:
            query_rows(other_connection, lock_statement)
        kill_owner(shop)
        cluster.gateways[0].resume()
        assert get_error_number(connection, "COMMIT") == ROLLED_BACK


def test_kill_query_succeeds_on_a_full_disk(make_cluster):
    cluster = make_cluster(start=False, server_count=1, gateway_count=1)
    with mount_small_file_system(cluster.servers[0].data_directory, FILE_SYSTEM_BYTES):
        cluster.start()
        shop = create_shop(cluster)
        victim, killer = open_session(shop), open_session(shop)
        fill_disk(cluster, cluster.servers[0])
        with ThreadPoolExecutor() as executor:
            victim_error = executor.submit(get_error_number, victim, "SELECT SLEEP(15)")
            wait_for_statement(shop, "SLEEP")
            kill_error = get_error_number(killer, f"KILL QUERY {victim.thread_id()}")
        assert (kill_error, victim_error.result()) == (None, INTERRUPTED)
        for form in ["QUERY", "CONNECTION"]:
            assert get_error_number(killer, f"KILL {form} {victim.thread_id()}") is None
        cluster.run("account", "kill", shop.name)


@pytest.mark.parametrize("free_bytes, expected_error", [
    (34 << 20, None), (15 << 20, None), (1 << 20, ROLLED_BACK)])
def test_abort_receipts_are_bounded_beyond_the_margin_of_deletions(
    make_cluster, free_bytes, expected_error
):
    cluster = make_cluster(start=False, server_count=1, gateway_count=1)
    with mount_small_file_system(cluster.servers[0].data_directory, FILE_SYSTEM_BYTES):
        cluster.start()
        connection = open_session(create_shop(cluster))
        wait_until(
            lambda: fill_file_system(cluster.servers[0].data_directory, free_bytes) is None,
            "the filler file is allocated", ignored=(OSError,))
        wait_until(
            lambda: get_error_number(connection, "INSERT INTO orders VALUES ()") == DISK_FULL,
            f"an INSERT gets error {DISK_FULL}")
        for _ in range(600):
            connection.close()
            connection.connect()
            connection.begin()
            error_number = get_error_number(connection, "DELETE FROM stock LIMIT 1")
        assert error_number == expected_error


def test_kills_leave_the_margin_to_deletions(make_cluster):
    cluster = make_cluster(start=False, server_count=1, gateway_count=1)
    with mount_small_file_system(cluster.servers[0].data_directory, FILE_SYSTEM_BYTES):
        cluster.start()
        connection = open_session(create_shop(cluster))
        directory = cluster.servers[0].data_directory
        # The server allocates these in the background, which must not take from the 34 MiB.
        sizes = {"reserve": 32 << 20, "snapshot-reserve": 32 << 20, f"wal/{1:012}.wal": 16 << 20}
        wait_until(lambda: sizes == {name: (directory / name).stat().st_size for name in sizes},
                   "the reserves and the next WAL segment are allocated", ignored=(OSError,))
        fill_file_system(directory, 34 << 20)  # The margin is 40 MiB.
        wait_until(
            lambda: get_error_number(connection, "INSERT INTO orders VALUES ()") == DISK_FULL,
            f"an INSERT gets error {DISK_FULL}")
        for _ in range(20):
            for _ in range(250):
                kill_own_statement(connection)
            assert get_error_number(connection, "DELETE FROM stock LIMIT 1") is None


def test_many_kills_succeed_on_a_full_disk(make_cluster):
    cluster = make_cluster(start=False, server_count=1, gateway_count=1)
    with mount_small_file_system(cluster.servers[0].data_directory, FILE_SYSTEM_BYTES):
        cluster.start()
        shop = create_shop(cluster)
        victim, killer = open_session(shop, "DO 1"), open_session(shop)
        fill_disk(cluster, cluster.servers[0])
        for _ in range(10_000):
            assert get_error_number(killer, f"KILL QUERY {victim.thread_id()}") is None


def test_account_that_uses_up_its_allowance_leaves_a_neighbour_its_share(make_cluster):
    cluster = make_cluster(start=False, server_count=1, gateway_count=1)
    with mount_small_file_system(cluster.servers[0].data_directory, FILE_SYSTEM_BYTES):
        cluster.start()
        connection, neighbour = [open_session(create_shop(cluster)) for _ in range(2)]
        fill_disk(cluster, cluster.servers[0])
        assert any(lock_after_abort(connection) == ROLLED_BACK for _ in range(600))
        assert lock_after_abort(neighbour) is None
        assert kill_own_statement(neighbour) == INTERRUPTED


@pytest.mark.parametrize("free_bytes", [
    15 << 20,
    pytest.param(1 << 20, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="journal/bugs/kill_fails_without_wal_space.md")),
])
def test_kills_of_many_statements_succeed_on_a_full_disk(make_cluster, free_bytes):
    cluster = make_cluster(start=False, server_count=1, gateway_count=1)
    with mount_small_file_system(cluster.servers[0].data_directory, FILE_SYSTEM_BYTES):
        cluster.start()
        connection = open_session(create_shop(cluster))
        wait_until(
            lambda: fill_file_system(cluster.servers[0].data_directory, free_bytes) is None,
            "the filler file is allocated", ignored=(OSError,))
        wait_until(
            lambda: get_error_number(connection, "INSERT INTO orders VALUES ()") == DISK_FULL,
            f"an INSERT gets error {DISK_FULL}")
        for _ in range(1500):
            assert kill_own_statement(connection) == INTERRUPTED


def test_aborts_leave_the_margin_to_deletions(make_cluster):
    cluster = make_cluster(start=False, server_count=1, gateway_count=1)
    with mount_small_file_system(cluster.servers[0].data_directory, 640 << 20):
        cluster.start()
        connection, neighbour = [open_session(create_shop(cluster)) for _ in range(2)]
        wait_until(
            lambda: fill_file_system(cluster.servers[0].data_directory, 40 << 20) is None,
            "40 MiB of the margin of 64 MiB are free", ignored=(OSError,))
        for _ in range(20):
            for _ in range(300):
                lock_after_abort(connection)
            assert get_error_number(neighbour, "DELETE FROM stock LIMIT 1") is None
