"""Administration commands beside retention, damage and crashes."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from harness import NO_ARCHIVE, Account, wait_until
from harness.reply_proxy import ReplyProxy
from test_disk_faults import create_orders, damage_marker, insert_orders

SHORT_RETENTION = {
    "change_log.segment_size": "4KiB", "change_log.retention_size": "16KiB",
    "storage.checkpoint_interval": "100ms",
}


def get_oldest_position(account):
    return account.get_status()["databases"][0]["oldest_position"]


def advance_retention(account):
    insert_orders(account, range(100, 110), "REPEAT('x', 5000)")
    wait_until(lambda: get_oldest_position(account) > 5)


def test_log_show_starts_at_a_position_that_is_still_retained(make_cluster):
    cluster = make_cluster(server_count=1, settings=SHORT_RETENTION | NO_ARCHIVE, start=False)
    with closing(ReplyProxy(cluster.servers[0], "admin")) as proxy:
        cluster.start()
        account = create_orders(cluster)
        connection_count = len(proxy.connection_threads)
        assert account.read_change_log("shop")[0]["position"] == 1
        # The command's last request reads the log.
        lookup_count = len(proxy.connection_threads) - connection_count - 1
        proxy.request_callbacks += [lambda: None] * lookup_count
        proxy.request_callbacks.append(lambda: advance_retention(account))
        assert account.read_change_log("shop") == []


def test_commands_succeed_while_retention_runs(make_cluster, tmp_path):
    cluster = make_cluster(server_count=1, settings=SHORT_RETENTION)
    account = create_orders(cluster)
    insert_orders(account, range(1))
    deadline = time.monotonic() + 5

    def create_snapshot():
        cluster.run("snapshot", "create", account.name, "--output", tmp_path / "snapshot")
        (tmp_path / "snapshot").unlink()

    def repeat_action(action):
        while time.monotonic() < deadline:
            action()

    actions = [
        lambda: account.execute(*["UPDATE shop.orders SET note = REPEAT(UUID(), 50)"] * 50),
        lambda: account.read_change_log("shop"), create_snapshot, account.verify,
    ]
    with ThreadPoolExecutor(len(actions)) as executor:
        list(executor.map(repeat_action, actions))


def test_snapshot_older_than_the_history_names_its_remedy(make_cluster, tmp_path):
    cluster = make_cluster(server_count=1, settings=SHORT_RETENTION | NO_ARCHIVE)
    account, path = create_orders(cluster), tmp_path / "snapshot"
    cluster.run("snapshot", "create", account.name, "--output", path)
    advance_retention(account)
    for command in (["verify", account.name], ["restore", "copy"]):
        result = cluster.run(*command, "--snapshot", path, check=False)
        assert result.returncode == 1 and "--no-replay" in result.stderr
        assert ("the snapshot is intact" in result.stderr) == (command[0] == "verify")
    cluster.run("restore", "copy", "--snapshot", path, "--no-replay")


def test_retention_age_spares_the_minimum_age(make_cluster):
    cluster = make_cluster(server_count=1, settings={
        "change_log.retention_age": "200ms", "storage.checkpoint_interval": "100ms",
    })
    account = create_orders(cluster)
    time.sleep(2)
    assert get_oldest_position(account) == 1


def test_log_show_reads_up_to_a_damaged_record(make_cluster, tmp_path):
    cluster = make_cluster(server_count=1)
    account = create_orders(cluster)
    insert_orders(account, range(1), "'damaged note'")
    cluster.run("snapshot", "create", account.name, "--output", tmp_path / "snapshot")
    (path,) = cluster.servers[0].data_directory.glob("accounts/*/log/1-1.log")
    damage_marker(path, b"damaged note")
    assert [commit["position"] for commit in account.read_change_log("shop", "--to", 2)] == [1, 2]


@pytest.mark.parametrize("copies", [1, 2])
def test_restore_activates_all_logins_after_a_crash(make_cluster, copies):
    cluster = make_cluster(server_count=copies, copies=copies)
    account = create_orders(cluster)
    names = [f"login{index}" for index in range(40)]
    account.execute(*(f"CREATE USER {name} IDENTIFIED BY 'secret'" for name in names))
    cluster.run("restore", "copy", "--from-account", account.name)
    cluster.run("account", "drop", account.name)
    server = cluster.get_server(Account(cluster, "copy", account.password).get_owner())
    command = cluster.spawn("restore", account.name, "--from-account", "copy", "--json")
    wait_until(lambda: cluster.run(
        "account", "show", account.name, "--placement", check=False).returncode == 0)
    server.restart()
    output, errors = command.communicate()
    assert command.returncode == 0, errors
    assert [login["state"] for login in json.loads(output)["logins"]] == ["restored"] * len(names)
    for name in names:
        Account(cluster, name, "secret").connect(server="s0").close()


def test_discard_follows_a_move_while_it_waits_for_a_reader(make_cluster) -> None:
    cluster = make_cluster(server_count=2)
    account = cluster.create_account(server="s0")
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.notes (id SERIAL, note LONGTEXT)",
                    *["INSERT INTO shop.notes (note) VALUES (REPEAT('x', 1000000))"] * 40)
    # Nobody reads its further output, so it pins the owner's history.
    reader = cluster.spawn("log", "show", f"{account.name}/shop", "--json")
    assert reader.stdout.readline()
    flush_count = cluster.servers[0].read_metrics()["tenantdb_engine_flushes_total"]
    discard = cluster.spawn("log", "discard", account.name, "--accept-history-loss", "--json")
    wait_until(lambda: cluster.servers[0].read_metrics()["tenantdb_engine_flushes_total"]
               > flush_count, "the discard has begun")
    account.move_to("s1")
    assert discard.wait() == 0, discard.stderr.read()
    assert cluster.servers[1].read_metrics()["tenantdb_change_log_bytes"] < 1_000_000
