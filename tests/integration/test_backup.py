"""`backup`, and restores from its directory."""

import json
import time
from datetime import datetime, timezone

import pytest

from harness import Account, query_rows
from harness.background import run_in_background
from harness.shop import SMALL_SEGMENTS, create_shop, discard_history, dump_account, get_sequence

BACKUP_TIME_METRIC = "tenantdb_backup_timestamp_seconds"


def get_time():
    return datetime.now(timezone.utc).isoformat()


def back_up(cluster, directory, *arguments):
    return cluster.run_json("backup", "--output", directory, *arguments)


def get_checksums(account):
    databases = account.get_status()["databases"]
    return {row["name"]: (row["position"], row["checksum"]) for row in databases}


def restore_copy(cluster, name, directory, *arguments):
    cluster.run("restore", name, "--snapshot", directory, *arguments)
    return Account(cluster, name, "test-password")


def get_error(cluster, *arguments):
    result = cluster.run(*arguments, check=False)
    assert result.returncode == 1
    return result.stdout + result.stderr


def write_megabytes(shop, megabyte_count):
    """Commits one staged transaction, and leaves the table as it was."""
    rows = ", ".join(["(CONCAT('large', HEX(RAND() * 1e9), REPEAT('x', 500000)))"] * 2)
    shop.execute("INSERT INTO blog.posts VALUES " + ", ".join([rows] * megabyte_count))
    state = dump_account(shop), get_sequence(shop), get_time()
    shop.execute("DELETE FROM blog.posts WHERE title LIKE 'large%'")
    return state


def test_fleet_is_read_from_standbys_and_restores_into_an_empty_cluster(make_cluster, tmp_path):
    cluster = make_cluster()
    shops = [create_shop(cluster.create_account(server=f"s{index % 3}")) for index in range(6)]
    shops[0].execute("CREATE USER web IDENTIFIED BY 'web-password'", "GRANT ALL ON shop.* TO web")
    assert cluster.servers[0].read_metrics()[BACKUP_TIME_METRIC] == 0
    first = back_up(cluster, tmp_path)
    assert (first["snapshot_count"], first["bytes_from_owners"]) == (6, 0)

    shops[0].execute("INSERT INTO blog.posts VALUES ('later')")
    shops[1].move_to("s0")
    cluster.run("account", "drop", shops.pop().name)
    start_time = time.time()
    second = back_up(cluster, tmp_path)
    assert [second[f"{kind}_count"] for kind in ("snapshot", "changed", "unchanged")] == [0, 1, 4]
    assert 0 < second["bytes"] < 1000 and second["bytes_from_owners"] == 0
    assert all(path.stat().st_mode & 0o077 == 0 for path in tmp_path.rglob("*"))
    expected = {shop.name: get_checksums(shop) for shop in shops}
    cluster.servers[0].restart()
    assert start_time <= cluster.servers[0].read_metrics()[BACKUP_TIME_METRIC] <= time.time()
    cluster.stop(force=True)

    empty = make_cluster(server_count=2)
    for restored_count in (5, 0):
        result = empty.run_json("restore", "--all", "--snapshot", tmp_path)
        assert (result["restored_count"], result["failures"]) == (restored_count, [])
    names = [row["name"] for row in empty.run_json("account", "list")["accounts"]]
    assert {name: get_checksums(Account(empty, name, "")) for name in names} == expected
    with Account(empty, "web", "web-password").connect("shop", "s0") as connection:
        assert query_rows(connection, "SELECT * FROM item_count") == [(3,)]
    empty.run("verify", shops[0].name)
    assert back_up(empty, tmp_path)["snapshot_count"] == 5


def test_every_covered_point_is_restored_and_no_other(make_cluster, tmp_path):
    cluster, empty = make_cluster(server_count=2), make_cluster(server_count=1)
    early_time = get_time()
    shop = create_shop(cluster.create_account())
    states = [(dump_account(shop), get_sequence(shop), get_time())]
    back_up(cluster, tmp_path)
    for statements in (
        ["DELETE FROM shop.orders WHERE id = 2", "ALTER TABLE shop.orders ADD extra INT DEFAULT 4"],
        ["DROP DATABASE shop", "CREATE DATABASE shop"],
    ):
        for statement in statements:
            shop.execute(statement)
            states.append((dump_account(shop), get_sequence(shop), get_time()))
        states.append(write_megabytes(shop, 5))
        back_up(cluster, tmp_path)
    shop.execute("INSERT INTO blog.posts VALUES ('after the second snapshot')")
    states.append((dump_account(shop), get_sequence(shop), get_time()))
    back_up(cluster, tmp_path)
    directory = tmp_path / shop.name
    assert len(list(directory.glob("*.snapshot"))) == 2

    for index, (dump, sequence, commit_time) in enumerate(states):
        by_time = restore_copy(empty, f"time{index}", directory, "--to-time", commit_time)
        by_sequence = restore_copy(cluster, f"copy{index}", directory, "--to-sequence", sequence)
        is_equal = dump_account(by_time) == dump == dump_account(by_sequence)
        assert is_equal, index
    for target in (
        ["--to-time", early_time], ["--to-time", get_time()], ["--to-sequence", states[-1][1] + 1]
    ):
        assert "covers only" in get_error(empty, "restore", "x", "--snapshot", directory, *target)

    back_up(cluster, tmp_path, "--keep", "0")
    assert [len(list(directory.glob(name))) for name in ("*.snapshot", "*.changes")] == [1, 1]
    assert dump_account(restore_copy(empty, "latest", directory)) == states[-1][0]


def test_live_account_returns_to_a_state_that_only_the_backup_has(make_cluster, tmp_path):
    cluster = make_cluster(server_count=1, settings=SMALL_SEGMENTS)
    shop, other = create_shop(cluster.create_account()), create_shop(cluster.create_account())
    back_up(cluster, tmp_path)
    dump, _, commit_time = write_megabytes(shop, 5)
    shop.execute("DROP TABLE shop.items")
    back_up(cluster, tmp_path)
    discard_history(shop)
    arguments = ["--in-place", "--to-time", commit_time, "--snapshot"]
    assert "another account" in get_error(
        cluster, "restore", other.name, *arguments, tmp_path / shop.name)
    cluster.run("restore", shop.name, *arguments, tmp_path)
    is_equal = dump_account(shop) == dump
    assert is_equal
    shop.verify()
    assert cluster.run("status", "--check").returncode == 0


def test_gap_in_the_history_or_lost_file_starts_a_new_chain(make_cluster, tmp_path):
    cluster = make_cluster(server_count=1, settings=SMALL_SEGMENTS)
    shop = create_shop(cluster.create_account())
    dump, commit_time, directory = dump_account(shop), get_time(), tmp_path / shop.name
    back_up(cluster, tmp_path)
    shop.execute("DELETE FROM shop.orders")
    gap_time = get_time()
    discard_history(shop)
    assert back_up(cluster, tmp_path)["snapshot_count"] == 1
    max(directory.glob("*.snapshot")).unlink()
    assert back_up(cluster, tmp_path)["snapshot_count"] == 1
    assert dump_account(restore_copy(cluster, "old", directory, "--to-time", commit_time)) == dump
    assert dump_account(restore_copy(cluster, "new", directory)) == dump_account(shop)
    assert "covers only" in get_error(
        cluster, "restore", "gap", "--snapshot", directory, "--to-time", gap_time)


def test_damaged_backup_is_refused_and_left_unchanged(make_cluster, tmp_path):
    cluster = make_cluster(server_count=1)
    shop = create_shop(cluster.create_account())
    back_up(cluster, tmp_path)
    shop.execute("INSERT INTO blog.posts VALUES ('intact')")
    dump, sequence, directory = dump_account(shop), get_sequence(shop), tmp_path / shop.name
    shop.execute("INSERT INTO blog.posts VALUES ('damaged')")
    back_up(cluster, tmp_path)
    (path,) = directory.glob("*.changes")
    contents = path.read_bytes()
    for damaged in (b"", contents.replace(b"changes 1", b"changes 9"), contents[:-1],
                    contents.replace(b"damaged", b"DAMAGED")):
        path.write_bytes(damaged)
        assert path.name in get_error(cluster, "restore", "copy", "--snapshot", directory)
    assert dump_account(restore_copy(cluster, "copy", directory, "--to-sequence", sequence)) == dump

    index_path = directory / "index.json"
    for text in (json.dumps(json.loads(index_path.read_text()) | {"format_version": 2}), "{}", ""):
        index_path.write_text(text)
        assert str(index_path) in get_error(cluster, "backup", "--output", tmp_path)
        assert index_path.read_text() == text and (tmp_path / "copy/index.json").exists()


def test_server_that_is_down_fails_only_its_own_accounts(make_cluster, tmp_path):
    cluster = make_cluster(server_count=2, copies=1)
    accounts = [cluster.create_account(server=server) for server in ("s0", "s1", "s1")]
    cluster.servers[1].kill()
    assert back_up(cluster, tmp_path, "--server", "s0")["account_count"] == 1
    result = cluster.run("backup", "--output", tmp_path, "--json", check=False)
    failed_names = [failure["account"] for failure in json.loads(result.stdout)["failures"]]
    assert result.returncode == 1 and failed_names == [account.name for account in accounts[1:]]
    cluster.servers[1].start()
    assert cluster.servers[1].read_metrics()[BACKUP_TIME_METRIC] == 0
    assert back_up(cluster, tmp_path)["snapshot_count"] == 2


@pytest.mark.parametrize("fault", ["command", "standby", "owner", "move"])
def test_backup_under_load_resumes_after_an_interruption(make_cluster, tmp_path, fault):
    cluster = make_cluster(gateway_count=1)
    shops = [create_shop(cluster.create_account(server="s0")) for _ in range(8)]

    def write_posts(stop_event):
        with shops[-1].connect("blog", "g0") as connection:
            while not stop_event.is_set():
                query_rows(connection, "INSERT INTO posts VALUES (UUID())")

    with run_in_background(write_posts):
        standby = cluster.get_server(shops[-1].get_status()["standby"])
        command = cluster.spawn("backup", "--output", tmp_path)
        while not any(tmp_path.glob("*/index.json")):
            assert command.poll() in (None, 0)
        if fault == "move":
            shops[-1].move_to(standby.name)
        else:
            {"command": command, "standby": standby, "owner": cluster.servers[0]}[fault].kill()
        assert command.wait() == 0 or fault == "command"
        assert back_up(cluster, tmp_path)["snapshot_count"] < len(shops)
    assert back_up(cluster, tmp_path)["snapshot_count"] == 0
    for shop in (shops[1], shops[-1]):
        copy = restore_copy(cluster, f"copy-{shop.name}", tmp_path / shop.name)
        assert dump_account(copy) == dump_account(shop)
