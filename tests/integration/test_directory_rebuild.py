"""The servers' disks outlive etcd's data, empty starts and duplicate names."""

import json
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from harness import CommandError, run_tenantdb, wait_until
from harness.background import run_in_background
from harness.commands import make_command
from harness.directory_loss import Ledger, back_up_etcd, lose_etcd_data, wait_until_healthy


def list_epochs(cluster):
    return {row["name"]: row["epoch"] for row in cluster.run_json("account", "list")["accounts"]}


def rebuild_with_undecided_accounts(cluster):
    result = cluster.run("directory", "rebuild", "--wait", 6, "--json", check=False)
    assert result.returncode == 1
    return {row["name"]: row["reason"] for row in json.loads(result.stdout)["undecided_accounts"]}


def test_twenty_killed_servers_return_with_every_acknowledged_commit(make_cluster):
    cluster = make_cluster(server_count=20, settings={"threads": 1})
    names = [server.name for server in cluster.servers]
    with ThreadPoolExecutor(4) as executor:
        ledgers = list(executor.map(lambda name: Ledger(cluster, name), names))
    epochs = list_epochs(cluster)
    completed_moves = []

    def move_accounts(stop_event):
        while not stop_event.is_set():
            command = cluster.spawn("move", random.choice(ledgers).name, "--to",
                                    random.choice(names))
            while command.poll() is None and not stop_event.wait(0.01):
                pass
            command.kill()
            command.communicate()
            if command.returncode == 0:
                completed_moves.append(command)

    writers = [
        lambda stop_event, ledger=ledger, name=name: ledger.insert_until_stopped(name, stop_event)
        for ledger, name in zip(ledgers, reversed(names))
    ]
    with run_in_background(*writers, *[move_accounts] * 6):
        wait_until(lambda: len(completed_moves) >= 60, "moves complete", timeout=120)
        wait_until(lambda: all(len(ledger.acknowledged_keys) >= 20 for ledger in ledgers))
        cluster.stop(force=True)
    lose_etcd_data(cluster)
    cluster.start()

    report = cluster.run_json("directory", "rebuild")

    assert (report["server_count"], report["account_count"]) == (20, 20)
    assert all(epoch > epochs[name] for name, epoch in list_epochs(cluster).items())
    for ledger in ledgers:
        ledger.assert_complete("s0")
    wait_until_healthy(cluster)
    for ledger in ledgers:
        assert len(ledger.account.verify()["copies"]) == 2


@pytest.mark.parametrize("has_backup", [False, True])
def test_running_servers_serve_through_the_loss_and_the_rebuild(make_cluster, has_backup):
    cluster = make_cluster(gateway_count=1)
    ledger, dropped = Ledger(cluster), Ledger(cluster)
    if has_backup:
        back_up_etcd(cluster)
    cluster.run("account", "drop", "--purge", dropped.name)
    later = Ledger(cluster, "s1")
    ledger.account.move_to("s2")
    wait_until_healthy(cluster)

    def insert_without_errors(stop_event):
        with ledger.connect("g0") as connection:
            while not stop_event.wait(0.005):
                ledger.insert_key(connection)

    assert ledger.try_insert("g0")
    with run_in_background(insert_without_errors):
        lose_etcd_data(cluster)
        for server in cluster.servers:
            wait_until(lambda: "waiting for `tenantdb directory rebuild`" in server.read_log())
        with pytest.raises(CommandError, match="directory rebuild"):
            cluster.create_account()
        assert ledger.try_insert("g0")
        cluster.run("directory", "rebuild")
        ledger.account.move_to("s1")

    assert set(list_epochs(cluster)) == {ledger.name, later.name}
    ledger.assert_complete("g0")
    later.assert_complete("g0")


@pytest.mark.parametrize("copies", [1, 2])
def test_rebuild_without_the_owner_gives_no_second_owner(make_cluster, copies):
    cluster = make_cluster(copies=copies, settings={"sql.routing_timeout": "5s"})
    ledger = Ledger(cluster)
    owner = cluster.get_server("s0")
    wait_until_healthy(cluster)
    with ledger.connect("s0") as connection:
        ledger.insert_key(connection)
        owner.pause()
        lose_etcd_data(cluster)
        # With two copies, the standby has taken over if it was faster than the loss of etcd.
        cluster.run("directory", "rebuild", "--wait", 6, check=False)
        ledger.try_insert("s1")
        owner.resume()
        try:
            ledger.insert_key(connection)
        except pymysql.Error:
            pass

    cluster.run("directory", "rebuild")
    for server in ("s0", "s1", "s2"):
        ledger.assert_complete(server)


def test_account_stays_undecided_while_an_absent_server_may_be_newer(make_cluster):
    cluster = make_cluster(server_count=2)
    ledger = Ledger(cluster)
    cluster.get_server("s0").kill()
    wait_until(lambda: ledger.try_insert("s1"), "the standby takes over")
    cluster.stop(force=True)
    lose_etcd_data(cluster)
    cluster.get_server("s0").start()

    assert "server=s1" in rebuild_with_undecided_accounts(cluster)[ledger.name]
    assert cluster.run("status", "--check", check=False).returncode == 1
    with pytest.raises(CommandError, match="exists"):
        cluster.create_account(ledger.name)

    cluster.start()
    cluster.run("directory", "rebuild")
    ledger.assert_complete("s0")
    wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0)


def test_operator_accepts_or_discards_an_undecided_copy(make_cluster):
    cluster = make_cluster(server_count=2)
    kept, discarded = Ledger(cluster), Ledger(cluster)
    assert kept.try_insert("s0")
    cluster.stop(force=True)
    lose_etcd_data(cluster)
    cluster.get_server("s0").start()
    assert set(rebuild_with_undecided_accounts(cluster)) == {kept.name, discarded.name}
    cluster.get_server("s0").restart()
    assert len(cluster.run_json("status")["unexplained_copies"]) == 2

    cluster.run("account", "recover", kept.name, "--server", "s0", "--accept-data-loss")
    with pytest.raises(CommandError, match="no copy is set aside"):
        cluster.run("account", "discard", kept.name, "--server", "s0", "--accept-data-loss")
    cluster.run("account", "discard", discarded.name, "--server", "s0", "--accept-data-loss")

    kept.assert_complete("s0")
    assert cluster.run_json("status")["unexplained_copies"] == []
    cluster.run("account", "drop", "--purge", discarded.name)
    assert set(list_epochs(cluster)) == {kept.name}


def test_copy_that_missed_its_drop_does_not_return(make_cluster):
    cluster = make_cluster(server_count=2)
    dropped = Ledger(cluster)
    cluster.get_server("s1").kill()
    cluster.run("account", "drop", "--purge", dropped.name)
    cluster.stop(force=True)
    lose_etcd_data(cluster)
    cluster.start()

    assert cluster.run_json("directory", "rebuild")["account_count"] == 0
    assert cluster.run_json("status")["unexplained_copies"] == []
    cluster.create_account(dropped.name)


@pytest.mark.parametrize("copies", [1, 2])
def test_real_disks_serve_again_after_a_start_on_empty_ones(make_cluster, copies):
    cluster = make_cluster(server_count=2, copies=copies)
    ledger = Ledger(cluster)
    assert ledger.try_insert("s0")
    cluster.stop(force=True)
    for server in cluster.servers:
        server.data_directory.rename(server.directory / "real")
    cluster.start()
    assert cluster.run("status", "--check", check=False).returncode == 1

    cluster.stop(force=True)
    for server in cluster.servers:
        shutil.rmtree(server.data_directory)
        (server.directory / "real").rename(server.data_directory)
    cluster.start()
    ledger.assert_complete("s0")


def make_duplicate_arguments(cluster, data_directory):
    return [
        "server", "--config", cluster.servers[0].configuration_path,
        f"--set=data_directory={data_directory}",
        *(f"--set={name}.listen=127.0.0.1:{cluster.base_port + 60 + index}"
          for index, name in enumerate(["sql", "rpc", "admin"])),
    ]


def test_duplicate_name_is_refused(make_cluster, tmp_path):
    cluster = make_cluster(server_count=1)
    ledger, server = Ledger(cluster), cluster.servers[0]
    server.pause()
    shutil.copytree(server.data_directory, tmp_path / "clone")
    with pytest.raises(CommandError, match="registered with another disk"):
        run_tenantdb(*make_duplicate_arguments(cluster, tmp_path / "empty"))
    server.resume()
    for name in ("empty", "clone"):
        with pytest.raises(CommandError, match="another server is running"):
            run_tenantdb(*make_duplicate_arguments(cluster, tmp_path / name))
    ledger.assert_complete("s0")
    cluster.create_account()


def test_new_machine_takes_the_name_of_a_removed_server(make_cluster, tmp_path):
    cluster = make_cluster(server_count=1)
    ledger = Ledger(cluster)
    cluster.servers[0].kill()
    cluster.run("remove-server", "s0", "--force")
    command = make_command(*make_duplicate_arguments(cluster, tmp_path / "empty"))
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as replacement:
        try:
            wait_until(lambda: cluster.run("account", "drop", "--purge", ledger.name) and not
                       list_epochs(cluster), ignored=(CommandError,))
        finally:
            replacement.kill()


def test_disk_is_refused_under_another_servers_name(make_cluster):
    cluster = make_cluster(server_count=2)
    Ledger(cluster)
    cluster.stop()
    cluster.etcd_members[0].start()
    cluster.servers[0].configure({"data_directory": str(cluster.servers[1].data_directory)})
    with pytest.raises(CommandError, match="belongs to another server name"):
        cluster.servers[0].start()
