"""A second machine fails while an account lacks a copy (P6), and three copies lose two."""

import itertools
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager

import pymysql
import pytest

from harness.archive import hide_archive
from harness.background import run_in_background
from harness.polling import wait_until
from harness.reply_proxy import ReplyProxy

# No new standby is copied while a test runs.
SLOW_REPAIR = {"replication.rebuild_delay": "10min"}


def create_shop(cluster, name="shop"):
    account = cluster.create_account(name, server="s0")
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
    return account


def get_placement(cluster):
    return cluster.run_json("account", "show", "shop", "--placement")


@contextmanager
def record_inserts(account):
    """Inserts through the gateway during the block, and yields the acknowledged identifiers."""
    acknowledged_ids = []
    ids = itertools.count()
    id_lock = threading.Lock()

    def insert_rows(stop_event):
        while not stop_event.is_set():
            try:
                with account.connect("shop", server="g0") as connection:
                    while not stop_event.is_set():
                        with id_lock:
                            row_id = next(ids)
                        connection.cursor().execute(f"INSERT INTO orders VALUES ({row_id})")
                        acknowledged_ids.append(row_id)
            except pymysql.MySQLError:
                time.sleep(0.05)

    with run_in_background(*[insert_rows] * 4):
        wait_for_inserts(acknowledged_ids)
        yield acknowledged_ids


def wait_for_inserts(acknowledged_ids, count=300):
    expected_count = len(acknowledged_ids) + count
    wait_until(lambda: len(acknowledged_ids) >= expected_count, "further acknowledged inserts")


def destroy_server(server):
    server.kill()
    shutil.rmtree(server.data_directory)


def find_missing_ids(account, acknowledged_ids):
    return set(acknowledged_ids) - {row[0] for row in account.execute("SELECT id FROM shop.orders")}


@pytest.mark.parametrize("first_role", ["standby", "server"])
def test_returning_member_and_witness_hold_every_commit(make_cluster, first_role):
    cluster = make_cluster(gateway_count=1, settings=SLOW_REPAIR)
    account = create_shop(cluster)
    first = cluster.get_server(get_placement(cluster)[first_role])
    with record_inserts(account) as acknowledged_ids:
        first.kill()
        wait_until(lambda: get_placement(cluster)["witness"])
        wait_for_inserts(acknowledged_ids)
        [degraded] = cluster.run_json("status")["degraded_accounts"]
        assert degraded["witness"] == get_placement(cluster)["witness"]
        assert not degraded["commits_alone"]
        destroy_server(cluster.get_server(account.get_owner()))
        first.start()
        wait_for_inserts(acknowledged_ids)
    assert account.get_owner() == first.name
    assert not find_missing_ids(account, acknowledged_ids)
    account.verify()


def test_drain_waits_until_a_standby_has_the_commits_of_a_witness(make_cluster):
    cluster = make_cluster(settings=SLOW_REPAIR)
    account = create_shop(cluster)
    standby = cluster.get_server(wait_until(lambda: get_placement(cluster)["standby"]))
    standby.kill()
    account.execute("INSERT INTO shop.orders VALUES (1)")
    witness = wait_until(lambda: get_placement(cluster)["witness"])
    account.execute("INSERT INTO shop.orders VALUES (2)")
    with ThreadPoolExecutor() as pool:
        drain = pool.submit(cluster.run, "drain", witness)
        time.sleep(3)
        has_ended_early = drain.done()
        standby.start()
        drain.result()
    assert not has_ended_early
    assert get_placement(cluster)["standby"] == standby.name


@pytest.mark.parametrize("first_role", ["standby", "server"])
def test_archive_and_witness_hold_every_commit(make_cluster, tmp_path, first_role):
    settings = {"archive.url": f"file://{tmp_path}", "replication.restore_delay": "1s"}
    cluster = make_cluster(server_count=4, gateway_count=1, settings=SLOW_REPAIR | settings)
    account = create_shop(cluster)
    with record_inserts(account) as acknowledged_ids:
        destroy_server(cluster.get_server(get_placement(cluster)[first_role]))
        witness = wait_until(lambda: get_placement(cluster)["witness"])
        wait_until(lambda: cluster.run_json("status")["degraded_accounts"][0]["archive_gap"] == 0)
        wait_for_inserts(acknowledged_ids)
        destroy_server(cluster.get_server(account.get_owner()))
        wait_for_inserts(acknowledged_ids)
    assert account.get_owner() == witness
    assert get_placement(cluster)["witness"] not in (None, witness)
    assert not find_missing_ids(account, acknowledged_ids)
    account.verify()


@pytest.mark.parametrize("allows_commits_alone", [True, False])
def test_owner_without_a_second_server(make_cluster, allows_commits_alone):
    cluster = make_cluster(
        server_count=2, settings={"replication.allow_commits_alone": allows_commits_alone}
    )
    account = create_shop(cluster)
    cluster.get_server("s1").kill()
    wait_until(lambda: not get_placement(cluster)["standby"])
    assert account.execute("SELECT COUNT(*) FROM shop.orders") == [(0,)]
    [degraded] = cluster.run_json("status")["degraded_accounts"]
    assert degraded["commits_alone"] == allows_commits_alone
    if allows_commits_alone:
        assert "commits alone" in cluster.run("status").stdout
        account.execute("INSERT INTO shop.orders VALUES (1)")
    else:
        with pytest.raises(pymysql.MySQLError, match="allow_commits_alone"):
            account.execute("INSERT INTO shop.orders VALUES (1)")
    cluster.get_server("s1").start()
    wait_until(lambda: get_placement(cluster)["standby"])
    account.execute("INSERT INTO shop.orders VALUES (2)")
    assert not get_placement(cluster)["commits_alone"]


def test_restarted_owner_that_refuses_commits_acknowledges_no_waiting_commit(make_cluster):
    cluster = make_cluster(
        server_count=2, gateway_count=1, settings={"replication.allow_commits_alone": False}
    )
    account = create_shop(cluster)
    owner, standby = cluster.get_server("s0"), cluster.get_server("s1")
    with account.connect("shop", server="g0") as connection, ThreadPoolExecutor(1) as executor:
        connection.cursor().execute("INSERT INTO orders VALUES (1)")
        standby.pause()
        insert = executor.submit(connection.cursor().execute, "INSERT INTO orders VALUES (2)")
        wait_until(lambda: not get_placement(cluster)["standby"])
        standby.kill()
        owner.kill()
        owner.start()
        # If the statement arrived after the standby's removal, it was refused instead.
        assert isinstance(insert.exception(), pymysql.MySQLError)
    assert account.execute("SELECT id FROM shop.orders WHERE id = 1") == [(1,)]


def test_new_owner_that_refuses_commits_fails_statements_with_internal_commits(make_cluster):
    cluster = make_cluster(server_count=2, settings={"replication.allow_commits_alone": False})
    account = create_shop(cluster)
    account.execute(
        "CREATE TABLE shop.notes (id INT AUTO_INCREMENT PRIMARY KEY)",
        "INSERT INTO shop.orders VALUES (1)",
    )
    cluster.get_server("s0").kill()
    wait_until(lambda: account.get_owner() == "s1")
    assert account.execute("SELECT id FROM shop.orders") == [(1,)]
    for statement in [
        "SELECT id FROM shop.orders FOR UPDATE",
        "UPDATE shop.orders SET id = 2",
        "INSERT INTO shop.notes VALUES (NULL)",
    ]:
        with pytest.raises(pymysql.MySQLError, match="allow_commits_alone"):
            account.execute("BEGIN", statement, "COMMIT")
    cluster.get_server("s0").start()
    wait_until(lambda: get_placement(cluster)["standby"])
    account.execute("BEGIN", "UPDATE shop.orders SET id = 3", "COMMIT")
    assert account.execute("SELECT id FROM shop.orders") == [(3,)]


@pytest.mark.parametrize("has_witness", [True, False])
def test_recovery_of_a_lost_server_says_what_each_account_lost(make_cluster, has_witness):
    cluster = make_cluster(server_count=2, settings=SLOW_REPAIR)
    accounts = [create_shop(cluster, name) for name in ["blog", "shop"]]
    if has_witness:
        cluster.add_server()
        time.sleep(1)  # A server caches its peers' registrations for this long.
    cluster.get_server("s1").kill()
    for account in accounts:
        account.execute("INSERT INTO shop.orders VALUES (1)")
    destroy_server(cluster.get_server("s0"))
    recover = ["account", "recover", "--lost-server", "s0", "--accept-data-loss"]
    refusal = cluster.run(*recover, check=False)
    assert "failed_count=2" in refusal.stderr
    for server in cluster.servers[2:]:
        server.kill()
    cluster.get_server("s1").start()
    if has_witness:
        assert "start the witness's server" in cluster.run(*recover, check=False).stdout
        cluster.get_server("s2").start()
    with hide_archive(cluster):
        results = cluster.run_json(*recover)["accounts"]
    assert [(row["name"], row["server"], row["may_have_lost_commits"]) for row in results] == [
        (account.name, "s1", not has_witness) for account in accounts
    ]
    for account in accounts:
        assert find_missing_ids(account, [1]) == (set() if has_witness else {1})
    assert cluster.run_json(*recover)["accounts"] == []


def test_recovery_of_a_lost_server_includes_accounts_that_wait_for_its_witness(make_cluster):
    cluster = make_cluster(settings=SLOW_REPAIR | {"replication.restore_delay": "10min"})
    account, owner = create_shop(cluster), cluster.get_server("s0")
    standby = cluster.get_server(get_placement(cluster)["standby"])
    standby.kill()
    account.execute("INSERT INTO shop.orders VALUES (1)")
    witness = cluster.get_server(get_placement(cluster)["witness"])
    recover = ["account", "recover", "--lost-server", witness.name, "--accept-data-loss"]
    assert cluster.run_json(*recover)["accounts"] == []
    owner.kill()
    destroy_server(witness)
    owner.start()
    results = cluster.run_json(*recover)["accounts"]
    assert [(row["name"], row["server"]) for row in results] == [("shop", "s0")]
    assert not find_missing_ids(account, [1])


def test_recovery_of_a_lost_server_includes_accounts_that_wait_for_a_replaced_member(make_cluster):
    cluster = make_cluster(settings=SLOW_REPAIR | {"replication.restore_delay": "10min"})
    account, owner = create_shop(cluster), cluster.get_server("s0")
    standby = cluster.get_server(get_placement(cluster)["standby"])
    witness = cluster.get_server("s2" if standby.name == "s1" else "s1")
    # With this image, the witness has no log, as after a crash before the first attach.
    witness.pause()
    image_directory = shutil.copytree(witness.data_directory, witness.directory / "image")
    witness.resume()
    destroy_server(standby)
    account.execute("INSERT INTO shop.orders VALUES (1)")
    wait_until(lambda: get_placement(cluster)["witness"])
    owner.kill()
    witness.kill()
    shutil.rmtree(witness.data_directory)
    image_directory.rename(witness.data_directory)
    witness.start()
    owner.start()
    results = cluster.run_json(
        "account", "recover", "--lost-server", standby.name, "--accept-data-loss")["accounts"]
    assert [(row["name"], row["server"]) for row in results] == [("shop", "s0")]
    assert not find_missing_ids(account, [1])


def test_recovery_of_a_lost_server_needs_only_one_complete_copy(make_cluster):
    cluster = make_cluster(server_count=3, copies=3, settings=SLOW_REPAIR)
    account = create_shop(cluster)
    wait_until(lambda: len(get_placement(cluster)["copies"]) == 3)
    account.execute("INSERT INTO shop.orders VALUES (1)")
    for server in cluster.servers:
        server.pause()
    for server in cluster.servers:
        server.kill()
    cluster.get_server("s2").start()
    results = cluster.run_json(
        "account", "recover", "--lost-server", "s0", "--accept-data-loss")["accounts"]
    assert [(row["server"], row["may_have_lost_commits"]) for row in results] == [("s2", False)]
    assert not find_missing_ids(account, [1])


def test_repeated_recovery_does_not_deny_the_loss(make_cluster):
    cluster = make_cluster(server_count=2, settings=SLOW_REPAIR)
    account = create_shop(cluster)
    cluster.get_server("s1").kill()
    account.execute("INSERT INTO shop.orders VALUES (1)")
    destroy_server(cluster.get_server("s0"))
    cluster.get_server("s1").start()
    recover = ["account", "recover", "shop", "--server", "s1", "--accept-data-loss"]
    assert "Loss: any commits after" in cluster.run(*recover).stdout
    assert "Loss: no further commits" in cluster.run(*recover).stdout
    assert cluster.run_json(*recover)["may_have_lost_commits"]


def test_verify_compares_the_history_of_each_standby(make_cluster):
    cluster = make_cluster(start=False, server_count=3, copies=3)
    with ExitStack() as stack:
        proxies = [stack.enter_context(closing(ReplyProxy(server, "admin")))
                   for server in cluster.servers]
        cluster.start()
        account = create_shop(cluster)
        wait_until(lambda: len(get_placement(cluster)["copies"]) == 3)

        def count_requests():
            return sum(len(proxy.connection_threads) for proxy in proxies)

        initial_count = count_requests()
        assert len(account.verify()["copies"]) == 3
        # No known fault makes attached copies diverge. Each comparison takes one further request.
        assert count_requests() - initial_count >= 3 + 2


@pytest.mark.parametrize("survivor_index", [0, 1, 2])
def test_three_copies_survive_two_lost_disks(make_cluster, survivor_index):
    cluster = make_cluster(server_count=4, copies=3, gateway_count=1)
    account = create_shop(cluster)
    lost_names = account.get_status()["copies"]
    survivor = lost_names.pop(survivor_index)
    assert len(lost_names) == 2
    with record_inserts(account) as acknowledged_ids:
        for name in lost_names:
            cluster.get_server(name).pause()
        for name in lost_names:
            destroy_server(cluster.get_server(name))
        wait_for_inserts(acknowledged_ids)
    assert account.get_owner() == survivor
    assert not find_missing_ids(account, acknowledged_ids)


def test_copy_count_changes_under_load(make_cluster):
    cluster = make_cluster(gateway_count=1)
    account = create_shop(cluster)
    with record_inserts(account) as acknowledged_ids:
        for copies, expected_count in [(3, 3), (1, 1), (3, 3), ("default", 2)]:
            cluster.run("account", "placement", "shop", "--copies", copies)
            wait_until(lambda: len(get_placement(cluster)["copies"]) == expected_count)
            assert len(account.verify()["copies"]) == expected_count
    assert sorted(acknowledged_ids) == list(range(len(acknowledged_ids)))
    assert not find_missing_ids(account, acknowledged_ids)
    refusal = cluster.run("account", "placement", "shop", "--copies", 4, check=False)
    assert "expected 1 to 3" in refusal.stderr
