"""etcd starts from an old copy of its files, which only a server without access to it can tell."""

import shutil
import signal
from contextlib import ExitStack, closing

import pytest

from harness import CommandError, query_rows, wait_until
from harness.delay_relay import DelayRelay
from harness.directory_loss import Ledger, back_up_etcd, lose_etcd_data, wait_until_healthy
from harness.etcd_client import run_etcd_client


def add_relay(stack, server):
    """Returns a relay, and the settings that send the traffic of `server` through it."""
    etcd_port = int(server.get_setting("directory.endpoints")[0].rpartition(":")[2])
    rpc_port = server.get_port("rpc.listen")
    relay = stack.enter_context(closing(DelayRelay(0.1, [etcd_port, rpc_port])))
    stack.callback(relay.process.send_signal, signal.SIGCONT)
    return relay, {"directory.endpoints": [f"127.0.0.1:{relay.ports[etcd_port]}"],
                   "rpc.advertise": f"127.0.0.1:{relay.ports[rpc_port]}"}


def raise_revision(cluster):
    for _ in range(30):
        run_etcd_client(cluster, "operator", "etcdctl", "put", "unused", "1").check_returncode()


@pytest.mark.parametrize("outdated_role, event", [
    ("standby", "none"), ("standby", "revision_rises"), ("owner", "revision_rises"),
    ("standby", "witness_restarts"), ("owner", "empty_disk_starts"),
])
def test_witness_prevents_an_outdated_copy_from_serving(make_cluster, outdated_role, event):
    cluster = make_cluster(settings={"sql.routing_timeout": "3s"}, start=False)
    owner, standby, witness = cluster.servers
    with ExitStack() as stack:
        standby_relay, settings = add_relay(stack, standby)
        standby.configure(settings)
        witness_relay, settings = add_relay(stack, witness)
        witness.configure({"directory.endpoints": settings["directory.endpoints"]})
        cluster.start()
        cluster.run("drain", "s2")
        ledger = Ledger(cluster)
        cluster.run("drain", "s2", "--cancel")
        wait_until_healthy(cluster)
        assert ledger.account.get_status()["standby"] == "s1"
        owner.pause()
        standby_relay.process.send_signal(signal.SIGSTOP)
        back_up_etcd(cluster)
        if outdated_role == "standby":
            outdated, current = standby, owner
            owner.resume()
        else:
            outdated, current = owner, standby
            standby_relay.process.send_signal(signal.SIGCONT)
        wait_until(lambda: ledger.try_insert(current.name))
        current.kill()
        witness_relay.process.send_signal(signal.SIGSTOP)
        if event == "witness_restarts":
            witness.kill()
            log_length = len(witness.read_log())
        lose_etcd_data(cluster)
        if event == "revision_rises":
            raise_revision(cluster)
        elif event == "witness_restarts":
            cluster.spawn("cluster", "start-server", "s2", "--data-dir", cluster.directory)
            wait_until(lambda: "is unavailable" in witness.read_log()[log_length:])
        elif event == "empty_disk_starts":
            current.data_directory.rename(current.directory / "volume")
            cluster.spawn("cluster", "start-server", current.name, "--data-dir", cluster.directory)
            wait_until(lambda: "directory rebuild" in current.read_log())
            current.kill()
            shutil.rmtree(current.data_directory)
            (current.directory / "volume").rename(current.data_directory)
        standby_relay.process.send_signal(signal.SIGCONT)
        if outdated is owner:
            owner.resume()
        assert not ledger.try_insert(outdated.name)
        wait_until(lambda: "directory rebuild" in outdated.read_log())
        witness_relay.process.send_signal(signal.SIGCONT)
        current.start()
        cluster.run("directory", "rebuild")
        ledger.assert_complete(outdated.name)
        cluster.stop(force=True)


def test_server_without_access_to_etcd_keeps_the_name_of_its_account_reserved(make_cluster):
    cluster = make_cluster(server_count=2, copies=1, start=False)
    holder, creator = cluster.servers
    with ExitStack() as stack:
        relay, settings = add_relay(stack, holder)
        holder.configure({"directory.endpoints": settings["directory.endpoints"]})
        cluster.start()
        creator.kill()
        back_up_etcd(cluster)
        account = cluster.create_account(server=holder.name)
        relay.process.send_signal(signal.SIGSTOP)
        lose_etcd_data(cluster)
        creator.start()
        with pytest.raises(CommandError, match="directory rebuild"):
            cluster.create_account(account.name, creator.name)
        cluster.stop(force=True)


def test_owner_that_is_lost_during_a_restart_of_etcd_is_replaced(make_cluster):
    cluster = make_cluster()
    ledger = Ledger(cluster)
    wait_until_healthy(cluster)
    standby = ledger.account.get_status()["standby"]
    cluster.etcd_members[0].kill()
    assert ledger.try_insert("s0")
    cluster.servers[0].pause()
    cluster.etcd_members[0].start()
    ledger.assert_complete(standby)


def test_later_commits_are_kept_after_an_outdated_copy_has_served(make_cluster):
    cluster = make_cluster(server_count=2, start=False)
    owner, standby = cluster.servers
    with ExitStack() as stack:
        relay, settings = add_relay(stack, standby)
        standby.configure(settings)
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
        with ledger.account.connect(server="s1") as connection:
            query_rows(connection, "CREATE DATABASE other")
        owner.start()
        wait_until(lambda: ledger.account.get_status()["standby"] == "s0")
        wait_until(lambda: cluster.run_json("status")["unexplained_copies"])
        assert len(list(owner.data_directory.glob("accounts/*"))) == 2
        cluster.stop(force=True)
