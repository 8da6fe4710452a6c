"""Two processes under one server name."""

import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

import pymysql
import pytest

from harness import CommandError, query_rows, run_tenantdb, wait_until
from harness.cluster import Account
from harness.commands import make_command
from harness.delay_relay import DelayRelay
from harness.etcd_client import run_etcd_client
from harness.sql import get_error_number, open_connection

PORT_OFFSET = 60


def make_listen_arguments(sql_port):
    return [f"--set={name}.listen=127.0.0.1:{sql_port + index}"
            for index, name in enumerate(["sql", "rpc", "admin"])]


class Image:
    """A copy of a server's data directory, which starts under that name at another address."""

    def __init__(self, cluster, server, data_directory):
        shutil.copytree(server.data_directory, data_directory)
        self.data_directory = data_directory
        self.sql_port = cluster.base_port + PORT_OFFSET
        self.log_path = data_directory.with_suffix(".log")
        self.process = None
        self.command_prefix = []
        self.configuration_path = server.configuration_path
        self.arguments = [
            "server", "--config", server.configuration_path,
            f"--set=data_directory={data_directory}", *make_listen_arguments(self.sql_port),
        ]

    def start(self):
        with open(self.log_path, "w") as log:
            self.process = subprocess.Popen(
                [*self.command_prefix, *make_command(*self.arguments)], stderr=log)
        wait_until(
            lambda: self.process.poll() is not None or "ready: " in self.log_path.read_text(),
            "the image is ready or refused")

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()


@pytest.fixture
def make_image(tmp_path):
    images = []

    def create_image(cluster, server):
        images.append(Image(cluster, server, tmp_path / f"image{len(images)}"))
        return images[-1]

    yield create_image
    for image in images:
        image.kill()


def create_account(cluster):
    account = cluster.create_account(server="s0")
    account.execute("CREATE DATABASE d", "CREATE TABLE d.t (id INT)", "INSERT INTO d.t VALUES (1)")
    return account


def read_rows(account, port):
    with open_connection(port, account.name, account.password) as connection:
        return query_rows(connection, "SELECT id FROM d.t ORDER BY id")


def test_image_replaces_a_silent_server_only_after_the_loss_is_accepted(make_cluster, make_image):
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_account(cluster), cluster.servers[0]
    server.pause()
    image = make_image(cluster, server)
    with pytest.raises(CommandError, match="may still be serving"):
        run_tenantdb(*image.arguments, timeout=30)
    cluster.run("remove-server", "s0", "--force")
    image.start()
    cluster.run("account", "recover", account.name, "--server", "s0", "--accept-data-loss")
    server.resume()
    wait_until(lambda: not server.is_running(), "the replaced process has exited")
    assert read_rows(account, image.sql_port) == [(1,)]


def test_image_that_advertises_the_address_of_a_running_server_is_refused(make_cluster, make_image):
    cluster = make_cluster(server_count=1)
    server = cluster.servers[0]
    server.pause()
    image = make_image(cluster, server)
    server.resume()
    address = server.get_setting("rpc.listen")
    with pytest.raises(CommandError, match="another server is running"):
        run_tenantdb(*image.arguments, f"--set=rpc.advertise={address}", timeout=30)


def test_image_at_the_advertised_address_of_a_silent_server_is_refused(make_cluster, make_image):
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_account(cluster), cluster.servers[0]
    server.pause()
    image = make_image(cluster, server)
    (image.data_directory / "wal/durable-end").unlink()  # Like a block-level image.
    image.arguments.append(f"--set=rpc.advertise={server.get_setting('rpc.listen')}")
    with pytest.raises(CommandError, match="may still be serving"):
        run_tenantdb(*image.arguments, timeout=30)
    server.resume()
    account.execute("INSERT INTO d.t VALUES (2)")
    assert read_rows(account, server.get_port("sql.listen")) == [(1,), (2,)]


def mount_privately(image, mounts):
    """Makes only the image's process see each source in `mounts` at its target."""
    script = "".join(f"mount --bind {source} {target} && " for target, source in mounts.items())
    image.command_prefix = ["unshare", "--mount", "sh", "-c", script + 'exec "$@"', "sh"]


def start_machine(cluster, make_image, source, index, hardware_address):
    """Starts s0 from an image of `source`, with its usual path and advertised address."""
    server, image = cluster.servers[0], make_image(cluster, source)
    interface = image.data_directory.parent / f"net{index}/eth0"
    interface.mkdir(parents=True)
    (interface / "address").write_text(hardware_address + "\n")
    (interface / "addr_assign_type").write_text("0\n")
    (image.data_directory / "wal/durable-end").unlink()  # Like a block-level image.
    mount_privately(image, {
        server.data_directory: image.data_directory, "/sys/class/net": interface.parent})
    image.sql_port += 3 * index
    image.arguments = [
        "server", "--config", server.configuration_path, *make_listen_arguments(image.sql_port),
        f"--set=rpc.advertise={server.get_setting('rpc.listen')}"]
    image.start()
    return image


@pytest.mark.skipif(os.geteuid() != 0, reason="mount namespaces need root")
@pytest.mark.parametrize("hardware_address, is_original_running", [
    pytest.param("02:02", True, id="cloned_machine"),
    pytest.param("02:01", False, id="reboot"),
])
def test_clone_with_the_same_path_and_address_is_refused(
        make_cluster, make_image, hardware_address, is_original_running):
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_account(cluster), cluster.servers[0]
    server.terminate()
    original = start_machine(cluster, make_image, server, 0, "02:01")
    assert read_rows(account, original.sql_port) == [(1,)]
    original.process.send_signal(signal.SIGSTOP if is_original_running else signal.SIGKILL)
    clone = start_machine(cluster, make_image, original, 1, hardware_address)
    if is_original_running:
        assert "may still be serving" in clone.log_path.read_text()
    else:
        assert read_rows(account, clone.sql_port) == [(1,)]


@pytest.mark.skipif(os.geteuid() != 0, reason="mount namespaces need root")
@pytest.mark.parametrize("server_count", [1, 2])
def test_hung_original_acknowledges_nothing_once_an_identical_clone_serves(
        make_cluster, make_image, server_count):
    cluster = make_cluster(server_count=server_count, copies=1)
    account, server = create_account(cluster), cluster.servers[0]
    server.terminate()
    original = start_machine(cluster, make_image, server, 0, "02:01")
    connection = open_connection(original.sql_port, account.name, account.password)
    original.process.send_signal(signal.SIGSTOP)
    clone = start_machine(cluster, make_image, original, 1, "02:01")
    wait_until(lambda: not cluster.run_json("status")["degraded_accounts"])
    assert read_rows(account, clone.sql_port) == [(1,)]
    cluster.etcd_members[0].kill()
    with ThreadPoolExecutor() as executor:
        insertion = executor.submit(query_rows, connection, "INSERT INTO d.t VALUES (2)")
        original.process.send_signal(signal.SIGCONT)
        wait([insertion], timeout=3)
        original.kill()
    assert insertion.exception()


@pytest.mark.skipif(os.geteuid() != 0, reason="mount namespaces need root")
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/identical_clone_is_taken_for_a_reboot.md")
def test_only_server_that_is_cut_off_from_etcd_stops_for_its_clone(make_cluster, make_image):
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_account(cluster), cluster.servers[0]
    server.terminate()
    endpoints = server.get_setting("directory.endpoints")
    etcd_port = int(endpoints[0].rpartition(":")[2])
    with closing(DelayRelay(0.1, [etcd_port])) as relay:
        server.configure({"directory.endpoints": [f"127.0.0.1:{relay.ports[etcd_port]}"]})
        original = start_machine(cluster, make_image, server, 0, "02:01")
        connection = open_connection(original.sql_port, account.name, account.password)
    server.configure({"directory.endpoints": endpoints})
    start_machine(cluster, make_image, original, 1, "02:01")
    assert get_error_number(connection, "INSERT INTO d.t VALUES (2)") is not None


def read_degraded_accounts(cluster):
    return {entry["name"]: entry for entry in cluster.run_json("status")["degraded_accounts"]}


def count_head_reports(cluster):
    result = run_etcd_client(
        cluster, "operator", "etcdctl", "get", "--prefix", "--keys-only", "head_reports/")
    result.check_returncode()
    return len(result.stdout.split())


def restore_from_disk(make_cluster, data_directory, cluster, account, snapshot_path):
    """Follows "Commits on a replaced disk" in docs/operations.md. Returns the new account."""
    rescue_cluster = make_cluster(server_count=1, copies=1, settings={"archive.url": ""})
    server = rescue_cluster.servers[0]
    rescue_cluster.stop()
    shutil.rmtree(rescue_cluster.etcd_members[0].directory / "data")
    shutil.rmtree(server.data_directory)
    shutil.copytree(data_directory, server.data_directory)
    start = rescue_cluster.spawn(
        "cluster", "up", "--servers", 1, "--data-dir", rescue_cluster.directory,
        "--base-port", rescue_cluster.base_port, "--detach")
    wait_until(lambda: "waiting for `tenantdb directory rebuild`" in server.read_log())
    rescue_cluster.run("directory", "rebuild", "--servers", 1)
    start.wait()
    wait_until(lambda: rescue_cluster.run_json("status")["servers"][0]["state"] == "ready")
    rescue_cluster.run("account", "recover", account.name, "--server", "s0", "--accept-data-loss")
    rescue_cluster.run("snapshot", "create", account.name, "--output", snapshot_path)
    cluster.run("restore", "rescued", "--snapshot", snapshot_path, "--no-replay",
                "--password", account.password)
    return Account(cluster, "rescued", account.password)


@pytest.mark.skipif(os.geteuid() != 0, reason="mount namespaces need root")
@pytest.mark.parametrize("copies", [1, 2])
def test_account_stops_when_the_original_reports_commits_that_its_clone_lacks(
        make_cluster, make_image, tmp_path, copies):
    cluster = make_cluster(server_count=1, copies=copies, settings={"archive.url": ""})
    account, server = create_account(cluster), cluster.servers[0]
    unchanged_account = create_account(cluster)
    server.terminate()
    endpoints = server.get_setting("directory.endpoints")
    etcd_port = int(endpoints[0].rpartition(":")[2])
    with closing(DelayRelay(0.1, [etcd_port])) as relay:
        server.configure({"directory.endpoints": [f"127.0.0.1:{relay.ports[etcd_port]}"]})
        original = start_machine(cluster, make_image, server, 0, "02:01")
        connection = open_connection(original.sql_port, account.name, account.password)
        relay.process.send_signal(signal.SIGSTOP)
        try:
            server.configure({"directory.endpoints": endpoints})
            clone = start_machine(cluster, make_image, original, 1, "02:01")
            query_rows(connection, "INSERT INTO d.t VALUES (2)")
            for name in [account.name, unchanged_account.name]:
                with open_connection(clone.sql_port, name, account.password) as clone_connection:
                    query_rows(clone_connection, "INSERT INTO d.t VALUES (3)")
        finally:
            relay.process.send_signal(signal.SIGCONT)
        wait_until(lambda: original.process.poll() is not None, "the original has exited")
    wait_until(lambda: read_degraded_accounts(cluster).get(account.name, {}).get("problem")
               == "needs_recovery")
    assert "reporting_server=s0" in read_degraded_accounts(cluster)[account.name]["detail"]
    with pytest.raises(pymysql.MySQLError):
        read_rows(account, clone.sql_port)
    assert read_rows(unchanged_account, clone.sql_port) == [(1,), (3,)]

    rescued_account = restore_from_disk(
        make_cluster, original.data_directory, cluster, account, tmp_path / "snapshot")
    assert read_rows(rescued_account, clone.sql_port) == [(1,), (2,)]
    cluster.run("account", "recover", account.name, "--server", "s0", "--accept-data-loss")
    assert read_rows(account, clone.sql_port) == [(1,), (3,)]


@pytest.mark.parametrize("has_archive", [True, False])
def test_report_of_an_old_image_is_compared_with_trimmed_history(
        make_cluster, make_image, has_archive):
    cluster = make_cluster(server_count=2, copies=1, settings={
        "archive.upload_interval": "100ms", "archive.segment_size": "64KiB",
        "change_log.segment_size": "64KiB"} | ({} if has_archive else {"archive.url": ""}))
    account, server = create_account(cluster), cluster.servers[0]
    account.execute("CREATE TABLE d.padding (value LONGTEXT)")
    server.terminate()
    image = make_image(cluster, server)
    server.start()
    account.execute(*["INSERT INTO d.padding VALUES (REPEAT('x', 20000))"] * 50)

    def is_trimmed():
        if has_archive:
            account.move_to("s1" if account.get_owner() == "s0" else "s0")
        else:
            cluster.run("log", "discard", account.name, "--accept-history-loss")
        return account.get_status()["databases"][0]["oldest_position"] > 10

    wait_until(is_trimmed)
    with pytest.raises(CommandError, match="reported the last commits"):
        run_tenantdb(*image.arguments, timeout=30)
    if not has_archive:
        wait_until(lambda: cluster.run_json("status")["unexplained_copies"])
        cluster.run("account", "discard", account.name, "--server", "s0", "--accept-data-loss")
    wait_until(lambda: count_head_reports(cluster) == 0)
    assert not read_degraded_accounts(cluster)
    wait_until(lambda: not cluster.run_json("status")["unexplained_copies"])


def test_restart_after_a_kill_awaits_no_lease(make_cluster):
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_account(cluster), cluster.servers[0]
    server.kill()
    server.start()
    assert read_rows(account, server.get_port("sql.listen")) == [(1,)]
    assert "waiting for the lease" not in server.read_log()


def test_crashed_server_restarts_with_a_renamed_data_directory(make_cluster):
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_account(cluster), cluster.servers[0]
    server.kill()
    data_directory = server.data_directory.rename(server.directory / "renamed")
    server.configure({"data_directory": str(data_directory)})
    server.start()
    assert read_rows(account, server.get_port("sql.listen")) == [(1,)]


def test_disk_of_a_dead_server_moves_and_the_original_cannot_return(make_cluster, make_image):
    cluster = make_cluster(server_count=1, copies=1)
    account, server = create_account(cluster), cluster.servers[0]
    server.kill()
    image = make_image(cluster, server)
    # The operator declares that the copy was made after the crash.
    (image.data_directory / "wal/durable-end").unlink()
    image.start()
    assert read_rows(account, image.sql_port) == [(1,)]
    image.kill()
    with pytest.raises(CommandError, match="registered with another disk"):
        run_tenantdb("server", "--config", server.configuration_path, timeout=30)


def test_disk_moves_after_an_orderly_stop_although_its_address_is_silent(make_cluster, make_image):
    cluster = make_cluster(server_count=2, copies=1)
    account, (server, other_server) = create_account(cluster), cluster.servers
    server.terminate()
    other_server.configure({"rpc.listen": server.get_setting("rpc.listen")})
    other_server.restart()
    other_server.pause()
    image = make_image(cluster, server)
    image.start()
    assert read_rows(account, image.sql_port) == [(1,)]


def test_removed_process_exits_and_never_becomes_the_standby(make_cluster):
    cluster = make_cluster(server_count=2)
    account, standby = create_account(cluster), cluster.servers[1]

    def get_standby():
        return cluster.run_json("account", "show", account.name, "--placement")["standby"]

    standby.pause()
    wait_until(lambda: not get_standby())
    cluster.run("remove-server", "s1")
    standby.resume()
    wait_until(lambda: not standby.is_running(), "the removed process has exited")
    assert not get_standby()
