"""Copies and names that conflict after a loss of etcd's data or a start on the wrong disk."""

import json
import shutil
import signal
import subprocess
import time
from contextlib import closing

import pymysql
import pytest

from harness import NO_ARCHIVE, CommandError, query_rows, wait_until
from harness.archive import create_shop, hide_archive, insert_row, read_ids
from harness.delay_relay import DelayRelay
from harness.directory_loss import (
    Ledger, back_up_etcd, lose_etcd_data, save_etcd_snapshot, wait_until_healthy,
)
from harness.etcd_client import run_etcd_client

SETTINGS = {"sql.routing_timeout": "5s"}


def rebuild(cluster, *arguments):
    """With a server absent, so that accounts may stay undecided."""
    cluster.run("directory", "rebuild", "--wait", 6, *arguments, check=False)


def list_set_aside_copies(cluster):
    return [copy["server"] for copy in cluster.run_json("status")["unexplained_copies"]]


def resolve_copy(cluster, command, name, server):
    return cluster.run("account", command, name, "--server", server, "--accept-data-loss")


def unmount_volume(server):
    server.data_directory.rename(server.directory / "volume")


def mount_volume(server):
    shutil.rmtree(server.data_directory)
    (server.directory / "volume").rename(server.data_directory)


def list_databases(account, server):
    with account.connect(server=server) as connection:
        return {name for name, in query_rows(connection, "SHOW DATABASES")} & {"d", "successor"}


def reuse_name(cluster, ledger):
    """Creates a second account of that name on s1, after declaring the paused s0 gone."""
    cluster.servers[0].pause()
    lose_etcd_data(cluster)
    cluster.run("directory", "rebuild", "--servers", 1, "--wait", 60)
    successor = cluster.create_account(ledger.name, "s1")
    successor.execute("CREATE DATABASE successor")
    cluster.servers[0].resume()
    cluster.run("directory", "rebuild", "--wait", 60)
    return successor


def test_names_stay_reserved_while_servers_are_absent_from_the_rebuild(make_cluster):
    cluster = make_cluster(server_count=2, copies=1)
    ledger = Ledger(cluster)
    cluster.stop(force=True)
    lose_etcd_data(cluster)
    cluster.servers[1].start()
    rebuild(cluster)
    with pytest.raises(CommandError, match="missed the last rebuild"):
        cluster.create_account(ledger.name, "s1")
    with pytest.raises(pymysql.OperationalError, match="1053"):
        ledger.connect("s1")
    cluster.start()
    cluster.run("directory", "rebuild")
    ledger.assert_complete("s1")
    cluster.create_account(server="s1")


@pytest.mark.parametrize("creates_account", [False, True])
def test_empty_server_on_an_emptied_etcd_denies_no_valid_login(make_cluster, creates_account):
    cluster = make_cluster(server_count=2, copies=1, gateway_count=1)
    ledger = Ledger(cluster)
    cluster.stop(force=True)
    lose_etcd_data(cluster)
    unmount_volume(cluster.servers[1])
    for member in (cluster.servers[1], cluster.gateways[0]):
        member.start()
        if creates_account:
            with pytest.raises(CommandError, match="directory rebuild"):
                cluster.create_account(server="s1")
        with pytest.raises(pymysql.OperationalError, match="1053"):
            ledger.connect(member.name)
    cluster.start()
    cluster.run("directory", "rebuild", "--servers", 2)
    ledger.assert_complete("g0")


def test_rebuild_initializes_a_new_cluster_without_its_setup_token(make_cluster):
    cluster = make_cluster(server_count=1, start=False)
    (cluster.directory / "certificates" / "new_cluster").unlink()
    cluster.start()
    with pytest.raises(CommandError):
        cluster.run("restore", "--all", "--archive", f"file://{cluster.directory}/missing")
    with pytest.raises(CommandError, match="directory rebuild"):
        cluster.create_account()
    cluster.run("directory", "rebuild", "--servers", 1)
    cluster.create_account().execute("CREATE DATABASE shop")


def test_server_without_copies_detects_an_emptied_etcd(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, gateway_count=1)
    ledger = Ledger(cluster)
    cluster.stop(force=True)
    lose_etcd_data(cluster)
    cluster.servers[1].start()
    with pytest.raises(CommandError, match="directory rebuild"):
        cluster.create_account(server="s1")
    cluster.gateways[0].start()
    with pytest.raises(pymysql.OperationalError, match="1053"):
        ledger.connect("g0")
    cluster.start()
    cluster.run("directory", "rebuild")
    ledger.assert_complete("g0")


def test_removed_server_joins_an_unused_cluster_under_a_new_name(make_cluster):
    cluster = make_cluster(server_count=2)
    server = cluster.servers[1]
    server.terminate()
    cluster.run("remove-server", "s1")
    server.configure({"name": "renamed"})
    server.start()
    cluster.create_account(server="renamed")


@pytest.mark.parametrize("back_up", [save_etcd_snapshot, back_up_etcd])
def test_name_stays_reserved_in_a_backup_that_no_running_server_contradicts(make_cluster, back_up):
    cluster = make_cluster(server_count=2, copies=1)
    cluster.servers[1].kill()
    back_up(cluster)
    account = cluster.create_account(server="s0")
    cluster.servers[0].pause()
    lose_etcd_data(cluster)
    cluster.servers[1].start()
    with pytest.raises(CommandError):
        cluster.create_account(account.name, "s1")


@pytest.mark.parametrize("remedy", [
    lambda cluster: cluster.servers[0].start(),
    lambda cluster: cluster.run("remove-server", "s0", "--force"),
    lambda cluster: cluster.run("directory", "rebuild", "--servers", 1, check=False),
], ids=["start", "removal", "rebuild"])
def test_creation_waits_for_a_server_only_after_etcd_and_the_creator_restart(make_cluster, remedy):
    cluster = make_cluster(server_count=2, copies=1)
    cluster.servers[0].kill()
    cluster.servers[1].restart()
    cluster.etcd_members[0].kill()
    cluster.etcd_members[0].start()
    cluster.create_account(server="s1")
    cluster.servers[1].restart()
    with pytest.raises(CommandError, match="has been silent.*server=s0"):
        cluster.create_account(server="s1")
    remedy(cluster)
    cluster.create_account(server="s1")


def test_creation_tries_another_server_if_one_waits_for_a_silent_server(make_cluster):
    cluster = make_cluster(server_count=3, copies=1)
    cluster.servers[0].kill()
    cluster.etcd_members[0].kill()
    cluster.etcd_members[0].start()
    cluster.create_account("first", server="s2")
    cluster.servers[1].restart()
    with pytest.raises(CommandError, match="has been silent.*server=s0"):
        cluster.create_account(server="s1")
    for index in range(12):
        result = cluster.run_json("account", "create", f"shop{index}", "--password", "secret")
        assert result["server"] == "s2"
    cluster.servers[2].restart()
    with pytest.raises(CommandError, match="has been silent.*server=s0"):
        cluster.run("account", "create", "last", "--password", "secret")


@pytest.mark.parametrize("back_up", [save_etcd_snapshot, back_up_etcd])
def test_removed_standby_does_not_take_over_in_a_restored_snapshot(make_cluster, back_up):
    cluster = make_cluster(server_count=2, settings=SETTINGS | {"replication.lease_duration": "5s"})
    ledger = Ledger(cluster)
    for _ in range(2):
        wait_until_healthy(cluster)
        owner = cluster.get_server(ledger.account.get_owner())
        standby, = set(cluster.servers) - {owner}
        # The standby must see no revision that the snapshot lacks, and be a member in it.
        owner.pause()
        standby.pause()
        back_up(cluster)
        owner.resume()
        wait_until(lambda: ledger.try_insert(owner.name))
        owner.kill()
        lose_etcd_data(cluster)
        standby.resume()
        assert not ledger.try_insert(standby.name)
        owner.start()
        cluster.run("directory", "rebuild")
        ledger.assert_complete(standby.name)


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="journal/bugs/restored_etcd_frees_name_of_absent_account.md")
def test_cut_off_standby_does_not_take_over_in_old_etcd_files(make_cluster):
    cluster = make_cluster(server_count=2, settings=SETTINGS, start=False)
    owner, standby = cluster.servers
    etcd_port = int(standby.get_setting("directory.endpoints")[0].rpartition(":")[2])
    rpc_port = standby.get_port("rpc.listen")
    with closing(DelayRelay(0.1, [etcd_port, rpc_port])) as relay:
        standby.configure({"directory.endpoints": [f"127.0.0.1:{relay.ports[etcd_port]}"],
                           "rpc.advertise": f"127.0.0.1:{relay.ports[rpc_port]}"})
        cluster.start()
        ledger = Ledger(cluster)
        wait_until_healthy(cluster)
        owner.pause()
        relay.process.send_signal(signal.SIGSTOP)
        back_up_etcd(cluster)
        owner.resume()
        wait_until(lambda: ledger.try_insert("s0"))
        owner.kill()
        lose_etcd_data(cluster)
        relay.process.send_signal(signal.SIGCONT)
        assert not ledger.try_insert("s1")


def test_paused_standby_takes_over_unless_etcd_has_restarted_meanwhile(make_cluster):
    cluster = make_cluster(server_count=2, settings=SETTINGS)
    ledger, (owner, standby) = Ledger(cluster), cluster.servers
    wait_until_healthy(cluster)
    owner.pause()
    standby.pause()
    owner.kill()
    time.sleep(1)
    standby.resume()
    ledger.assert_complete("s1")


def test_paused_server_creates_no_name_that_old_etcd_files_lack(make_cluster):
    cluster = make_cluster(server_count=2, copies=1)
    cluster.servers[1].pause()
    back_up_etcd(cluster)
    account = cluster.create_account(server="s0")
    cluster.servers[0].kill()
    lose_etcd_data(cluster)
    cluster.servers[1].resume()
    with pytest.raises(CommandError, match="has been silent.*server=s0"):
        cluster.create_account(account.name, "s1")


def test_takeover_is_not_written_to_a_restored_snapshot(make_cluster):
    cluster = make_cluster(server_count=2, settings=SETTINGS | {"replication.lease_duration": "5s"})
    ledger, (owner, standby) = Ledger(cluster), cluster.servers
    etcd = cluster.etcd_members[0]
    wait_until_healthy(cluster)

    def read_record():
        result = run_etcd_client(
            cluster, "operator", "etcdctl", "get", f"accounts/{ledger.name}", "--write-out=json")
        return json.loads(result.stdout)["kvs"]

    # With a verdict from before its pause, the standby's first request is the takeover.
    owner.pause()
    wait_until(lambda: "lost a peer" in standby.read_log())
    standby.pause()
    takeover_time = time.monotonic() + 5
    save_etcd_snapshot(cluster)
    owner.resume()
    wait_until(lambda: ledger.try_insert("s0"))
    owner.kill()
    lose_etcd_data(cluster)
    restored_record = read_record()
    time.sleep(max(0, takeover_time - time.monotonic()))
    etcd.pause()
    standby.resume()
    time.sleep(0.2)
    etcd.resume()
    wait_until(lambda: "directory rebuild" in standby.read_log())
    assert read_record() == restored_record
    owner.start()
    cluster.run("directory", "rebuild")
    ledger.assert_complete("s1")


def test_account_that_lost_its_name_stops_serving(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, gateway_count=1)
    ledger = Ledger(cluster)
    assert list_databases(ledger.account, "g0") == {"d"}
    successor = reuse_name(cluster, ledger)
    assert not ledger.try_insert("s0")
    for server in ("g0", "s0", "s1"):
        assert list_databases(successor, server) == {"successor"}
    assert list_set_aside_copies(cluster) == ["s0"]


@pytest.mark.parametrize("command", ["recover", "discard"])
def test_command_keeps_the_current_of_two_accounts_with_one_name(make_cluster, command):
    cluster = make_cluster(server_count=2, copies=1)
    successor = reuse_name(cluster, Ledger(cluster))
    successor.move_to("s0")
    wait_until(lambda: successor.get_status()["copies"] == ["s0"], "s1 can no longer take over")
    cluster.servers[0].kill()
    rebuild(cluster)
    cluster.servers[0].start()
    resolve_copy(cluster, command, successor.name, "s0")
    assert list_set_aside_copies(cluster).count("s0") == 1
    cluster.run("directory", "rebuild")
    assert list_databases(successor, "s0") == {"successor"}


def test_drop_ends_a_running_undecided_account(make_cluster):
    cluster = make_cluster(server_count=2, copies=1)
    ledger, owner = Ledger(cluster), cluster.servers[0]
    owner.pause()
    rebuild(cluster)
    owner.resume()
    wait_until(lambda: list_set_aside_copies(cluster))
    cluster.run("account", "drop", "--purge", ledger.name)
    wait_until(lambda: not list(owner.data_directory.glob("accounts/*")), "the copy is deleted")
    assert not ledger.try_insert("s0")


def test_old_image_of_an_undecided_account_needs_recovery(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, settings=SETTINGS)
    ledger, owner = Ledger(cluster), cluster.servers[0]
    owner.kill()
    shutil.copytree(owner.data_directory, owner.directory / "volume")
    owner.start()
    assert ledger.try_insert("s0")
    owner.kill()
    rebuild(cluster)
    mount_volume(owner)
    owner.start()
    owner.restart()
    cluster.run("directory", "rebuild")
    with pytest.raises(pymysql.OperationalError):
        ledger.connect("s0")
    resolve_copy(cluster, "recover", ledger.name, "s0")
    assert ledger.try_insert("s0")


def test_rebuild_waits_for_the_volume_of_the_last_owner(make_cluster):
    cluster = make_cluster(server_count=2)
    ledger, (owner, standby) = Ledger(cluster), cluster.servers
    time.sleep(2)  # The standby saves its label once a second.
    standby.kill()
    assert ledger.try_insert("s0")
    owner.kill()
    lose_etcd_data(cluster)
    unmount_volume(owner)
    cluster.start()
    assert cluster.run("directory", "rebuild", check=False).returncode == 1
    owner.kill()
    mount_volume(owner)
    owner.start()
    cluster.run("directory", "rebuild")
    ledger.assert_complete("s1")


def test_copy_with_commits_that_the_owner_lacks_stays_until_it_is_discarded(make_cluster):
    cluster = make_cluster(server_count=2)
    ledger, (owner, standby) = Ledger(cluster), cluster.servers
    wait_until_healthy(cluster)
    standby.kill()
    assert ledger.try_insert("s0")
    owner.terminate()
    standby.start()
    with hide_archive(cluster):
        resolve_copy(cluster, "recover", ledger.name, "s1")
    owner.start()
    wait_until(lambda: list_set_aside_copies(cluster) == ["s0"])
    with pytest.raises(CommandError, match="the owner is running"):
        resolve_copy(cluster, "recover", ledger.name, "s0")
    resolve_copy(cluster, "discard", ledger.name, "s0")
    assert list_set_aside_copies(cluster) == []


@pytest.mark.parametrize("is_undone", [False, True], ids=["recovery", "rebuild_undoes_recovery"])
def test_diverged_copy_is_kept_after_retention_has_passed_its_last_commit(make_cluster, is_undone):
    cluster = make_cluster(server_count=2, settings={
        "change_log.segment_size": "4KiB", "change_log.retention_size": "16KiB",
        "storage.checkpoint_interval": "100ms"})
    ledger, (owner, standby) = Ledger(cluster), cluster.servers
    wait_until_healthy(cluster)
    standby.kill()
    assert ledger.try_insert("s0")
    time.sleep(2)  # Labels are saved once a second.
    owner.terminate()
    standby.start()
    with hide_archive(cluster):
        resolve_copy(cluster, "recover", ledger.name, "s1")
    if is_undone:
        assert ledger.try_insert("s1")
        time.sleep(2)
        standby.terminate()
        lose_etcd_data(cluster)
        owner.start()
        cluster.run("directory", "rebuild", "--servers", 1)
        wait_until(lambda: ledger.try_insert("s0"))
    ledger.account.execute(
        "CREATE TABLE d.texts (body TEXT)", *["INSERT d.texts VALUES (REPEAT('x', 5000))"] * 20)
    wait_until(lambda: ledger.account.get_status()["databases"][0]["oldest_position"] > 8)
    absent_server = standby if is_undone else owner
    absent_server.start()
    wait_until(lambda: list_set_aside_copies(cluster) == [absent_server.name])


def test_drain_leaves_a_copy_on_a_confirmed_disk(make_cluster):
    cluster = make_cluster()
    for server in cluster.servers[1:]:
        server.kill()
        unmount_volume(server)
        server.start()
    ledger = Ledger(cluster)
    drain = cluster.spawn("drain", "s0")

    def is_waiting():
        accounts = cluster.run_json("top")["accounts"]
        return any("new disks" in account["detail"] for account in accounts)

    wait_until(lambda: drain.poll() is not None or is_waiting())
    assert drain.poll() is None
    cluster.run("drain", ledger.account.get_owner(), "--cancel")
    assert drain.wait(60) == 0


@pytest.mark.parametrize("default_copy_count", [1, 2])
def test_unconfirmed_disk_gets_no_only_copy(make_cluster, default_copy_count):
    cluster = make_cluster(server_count=2, copies=default_copy_count)
    account, server = cluster.create_account(server="s0"), cluster.servers[1]
    if default_copy_count > 1:
        cluster.run("account", "placement", account.name, "--copies", 1)
        wait_until(lambda: not account.get_status()["standby"])
    server.kill()
    unmount_volume(server)
    for _ in range(2):
        server.restart()
        with pytest.raises(CommandError, match="new disk"):
            cluster.create_account(server="s1")
        with pytest.raises(CommandError, match="new disk"):
            account.move_to("s1")
    assert {cluster.create_account().get_owner() for _ in range(10)} == {"s0"}
    cluster.run("drain", "s1", "--cancel")
    server.restart()
    account.move_to("s1")
    cluster.create_account(server="s1")


@pytest.mark.parametrize("mounts_volume", [False, True])
def test_owner_on_an_unconfirmed_disk_keeps_its_standby_with_one_copy(make_cluster, mounts_volume):
    cluster = make_cluster(server_count=2, settings=NO_ARCHIVE)
    server = cluster.servers[1]
    server.kill()
    unmount_volume(server)
    server.start()
    account = cluster.create_account(server="s0")
    wait_until_healthy(cluster)
    account.move_to("s1")
    cluster.run("account", "placement", account.name, "--copies", 1)
    time.sleep(2)
    account.execute("CREATE DATABASE shop")
    assert account.get_status()["standby"] == "s0"
    if mounts_volume:
        server.kill()
        mount_volume(server)
        server.start()
    else:
        cluster.run("drain", "s1", "--cancel")
    wait_until(lambda: not account.get_status()["standby"])
    account.execute("USE shop")


def create_account_on_unconfirmed_disk(cluster, copy_count):
    """Returns the account "acme", its owner s1, and its standby."""
    owner = cluster.servers[1]
    owner.kill()
    unmount_volume(owner)
    owner.start()
    account = create_shop(cluster, "acme", "s0")
    wait_until_healthy(cluster)
    account.move_to("s1")
    wait_until_healthy(cluster)
    cluster.run("account", "placement", "acme", "--copies", copy_count)
    time.sleep(2)
    return account, owner, cluster.get_server(wait_until(lambda: account.get_status()["standby"]))


@pytest.mark.parametrize("copy_count", [1, 2])
def test_owner_on_an_unconfirmed_disk_gets_a_witness(make_cluster, copy_count):
    cluster = make_cluster(server_count=3, settings={"sql.routing_timeout": "15s"})
    account, owner, standby = create_account_on_unconfirmed_disk(cluster, copy_count)
    standby.kill()
    insert_row(account, 1)
    time.sleep(3)
    insert_row(account, 2)
    owner.kill()
    mount_volume(owner)
    owner.start()
    standby.start()
    assert read_ids(cluster, "acme") == [1, 2]
    insert_row(account, 3)


def test_returned_standby_takes_over_from_an_unconfirmed_disk(make_cluster):
    cluster = make_cluster(server_count=3, settings={"sql.routing_timeout": "15s"} | NO_ARCHIVE)
    account, owner, standby = create_account_on_unconfirmed_disk(cluster, copy_count=1)
    standby.kill()
    insert_row(account, 1)
    owner.kill()
    mount_volume(owner)
    owner.start()
    standby.start()
    assert read_ids(cluster, "acme") == [1]


def test_status_shows_commits_alone_on_an_unconfirmed_disk(make_cluster):
    cluster = make_cluster(server_count=2)
    account, _, standby = create_account_on_unconfirmed_disk(cluster, copy_count=1)
    standby.kill()
    insert_row(account, 1)
    wait_until(lambda: "commits alone" in cluster.run("status", check=False).stdout)
    cluster.run("drain", "s1", "--cancel")
    wait_until(lambda: "commits alone" not in cluster.run("status", check=False).stdout)


def test_unconfirmed_disk_regains_its_standby_after_a_cancelled_move(make_cluster):
    cluster = make_cluster(server_count=2, settings={
        "sql.routing_timeout": "15s", "replication.allow_commits_alone": False})
    account, owner, standby = create_account_on_unconfirmed_disk(cluster, copy_count=1)
    insert_row(account, 1)

    def get_placement():
        return cluster.run_json("account", "show", "acme", "--placement")

    standby.pause()
    wait_until(lambda: get_placement()["standby"] is None)
    with cluster.spawn("move", "acme", "--to", "s0") as move:
        wait_until(lambda: get_placement()["moving_to"])
        cluster.run("moves", "cancel", "acme")
        move.communicate()
    with pytest.raises(pymysql.OperationalError, match="1114"):
        insert_row(account, 2)
    standby.resume()
    wait_until(lambda: get_placement()["standby"] == "s0")
    wait_until_healthy(cluster)
    owner.kill()
    mount_volume(owner)
    owner.start()
    assert read_ids(cluster, "acme") == [1]


def test_drain_of_the_last_other_server_waits_for_the_owners_disk(make_cluster):
    cluster = make_cluster(server_count=2)
    server = cluster.servers[1]
    server.kill()
    unmount_volume(server)
    server.start()
    Ledger(cluster)
    drain = cluster.spawn("drain", "s0")
    with pytest.raises(subprocess.TimeoutExpired):
        drain.wait(4)
    cluster.run("drain", "s1", "--cancel")
    assert drain.wait(60) == 0


def test_recovery_succeeds_although_another_account_has_taken_a_login(make_cluster):
    cluster = make_cluster(server_count=2)
    account, (owner, standby) = cluster.create_account(server="s0"), cluster.servers
    account.execute("CREATE USER web")
    wait_until_healthy(cluster)
    standby.kill()
    account.execute("DROP USER web")
    owner.kill()
    standby.start()
    cluster.create_account(server="s1").execute("CREATE USER web")
    with hide_archive(cluster):
        assert "login=web" in resolve_copy(cluster, "recover", account.name, "s1").stderr


def test_status_shows_a_lost_server_after_its_address_is_reused_and_its_removal(make_cluster):
    cluster = make_cluster(server_count=2, copies=1)
    account, (lost_server, other_server) = cluster.create_account(server="s0"), cluster.servers
    lost_server.kill()
    other_server.configure({"admin.listen": lost_server.get_setting("admin.listen")})
    other_server.restart()
    assert account.name in cluster.run("status").stdout
    with pytest.raises(CommandError, match="another process has its address"):
        cluster.run("drain", "s0", "--cancel")
    cluster.run("remove-server", "s0", "--force")
    assert cluster.run("status", "--check", check=False).returncode == 1
