"""Snapshots of damaged copies, and snapshot files with damage under a valid checksum."""

import ctypes
import json
from pathlib import Path
from typing import Callable

import pytest

from harness import NO_ARCHIVE, Account, Cluster, wait_until

MakeCluster = Callable[..., Cluster]
ROW_COUNT = 1024
DAMAGED_METRIC = 'tenantdb_accounts_degraded{problem="damaged"}'


def create_orders(account: Account, snapshot_path: Path) -> Account:
    """Also takes a snapshot, which flushes the account."""
    account.execute(
        "CREATE DATABASE shop", "USE shop",
        "CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, note TEXT)",
        "INSERT INTO orders (note) VALUES ('first')",
        *["INSERT INTO orders (note) SELECT SHA2(RAND(), 512) FROM orders"] * 10,
    )
    account.cluster.run("snapshot", "create", account.name, "--output", snapshot_path)
    return account


def damage_largest_file(
    cluster: Cluster, pattern: str, server: str = "s0", size_fraction: float = 0.5
) -> None:
    paths = cluster.get_server(server).data_directory.glob(f"accounts/*/{pattern}")
    with open(max(paths, key=lambda path: path.stat().st_size), "r+b") as file:
        contents = file.read()
        offset = file.seek(int(len(contents) * size_fraction))
        file.write(bytes([contents[offset] ^ 1]))


def damage_archived_file(path: Path, name_prefix: str, size_fraction: float) -> None:
    """Flips a bit in the largest such file of a snapshot, and recomputes the snapshot's hash."""
    format_line, manifest_line, body = path.read_bytes()[:-8].split(b"\n", 2)
    files = json.loads(manifest_line)["files"]
    target = max(files, key=lambda file: (file["name"].startswith(name_prefix), file["size"]))
    offset = sum(file["size"] for file in files[:files.index(target)])
    damaged_body = bytearray(body)
    damaged_body[offset + int((target["size"] - 1) * size_fraction)] ^= 1
    contents = b"\n".join([format_line, manifest_line, damaged_body])
    compute_hash = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    compute_hash.restype = ctypes.c_uint64
    digest = compute_hash(contents, ctypes.c_size_t(len(contents)))
    path.write_bytes(contents + digest.to_bytes(8, "little"))


def count_orders(account: Account) -> int:
    return int(account.execute("SELECT COUNT(note) FROM shop.orders")[0][0])


def test_snapshot_of_a_damaged_owner_comes_from_the_standby(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(server_count=2)
    account = create_orders(cluster.create_account(server="s0"), tmp_path / "first")
    wait_until(lambda: account.get_status()["standby"])
    damage_largest_file(cluster, "engine/*.sst")
    cluster.run("snapshot", "create", account.name, "--output", tmp_path / "second")
    cluster.run("restore", "copy", "--snapshot", tmp_path / "second", "--no-replay")
    assert count_orders(Account(cluster, "copy", account.password)) == ROW_COUNT


def test_account_serves_intact_tables_if_both_copies_are_damaged(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(server_count=2)
    account = create_orders(cluster.create_account(server="s0"), tmp_path / "snapshot")
    account.execute("CREATE TABLE shop.intact SELECT 1 AS id")
    wait_until(lambda: account.get_status()["standby"])
    cluster.stop()
    for server in cluster.servers:
        damage_largest_file(cluster, "engine/*.sst", server.name)
    cluster.start()
    wait_until(account.get_status)
    assert cluster.run("verify", account.name, check=False).returncode == 1
    wait_until(lambda: "damaged" in list_problems(cluster), timeout=20)
    assert account.execute("SELECT id FROM shop.intact") == [(1,)]
    cluster.run("restore", "copy", "--snapshot", tmp_path / "snapshot")
    assert count_orders(Account(cluster, "copy", account.password)) == ROW_COUNT


def test_restore_replays_the_logs_if_the_logins_of_the_last_copy_are_damaged(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(server_count=2)
    account = create_orders(cluster.create_account(server="s0"), tmp_path / "snapshot")
    owner, standby = cluster.servers
    standby.kill()
    account.execute("INSERT INTO shop.orders (note) VALUES ('after the snapshot')")
    owner.terminate()
    damage_largest_file(cluster, "engine/*.sst", size_fraction=0)
    owner.start()
    assert "checksum mismatch" in cluster.run("verify", account.name, check=False).stderr
    wait_until(lambda: "damaged" in list_problems(cluster))
    for name, source in {"snapshot": tmp_path / "snapshot", "from-account": account.name}.items():
        cluster.run("restore", name, f"--{name}", source)
        assert count_orders(Account(cluster, name, account.password)) == ROW_COUNT + 1


def list_problems(cluster: Cluster) -> list[str]:
    return [entry["problem"] for entry in cluster.run_json("status")["degraded_accounts"]]


def restart_with_damaged_tables(cluster: Cluster, server: str) -> None:
    """Without the restart, a compaction could replace the file from the block cache."""
    cluster.stop()
    damage_largest_file(cluster, "engine/*.sst", server)
    cluster.start()
    wait_until(lambda: not list_problems(cluster))


def create_flushed_copies(cluster: Cluster, snapshot_path: Path) -> Account:
    """Both copies lack the account's first commit, as after retention."""
    account = cluster.create_account(server="s0")
    for server in ["s1", "s0"]:
        cluster.run("log", "discard", account.name, "--accept-history-loss")
        account.move_to(server)
    create_orders(account, snapshot_path)
    wait_until(lambda: account.get_status()["standby"])
    cluster.run("verify", account.name, "--snapshot", snapshot_path)  # Waits for the replay.
    assert [copy["origin"] for copy in account.verify()["copies"]] == ["fresh_snapshot"] * 2
    return account


def test_verify_starts_the_repair_of_a_copy_without_its_first_commits(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(server_count=2, settings=NO_ARCHIVE)
    account = create_flushed_copies(cluster, tmp_path / "snapshot")
    (directory,) = cluster.get_server("s1").data_directory.glob("accounts/*")
    restart_with_damaged_tables(cluster, "s1")
    result = cluster.run("verify", account.name, check=False)
    assert result.returncode == 1 and str(directory) in result.stderr
    wait_until(lambda: not directory.exists())
    assert len(account.verify()["copies"]) == 2


@pytest.mark.parametrize("uses_snapshot", [True, False])
def test_in_place_restore_starts_the_repair_of_a_damaged_owner(
    make_cluster: MakeCluster, tmp_path: Path, uses_snapshot: bool
) -> None:
    cluster = make_cluster(server_count=2)
    account = create_orders(cluster.create_account(server="s0"), tmp_path / "snapshot")
    wait_until(lambda: account.get_status()["standby"])
    command = ["restore", account.name, "--in-place"] + (
        ["--snapshot", tmp_path / "snapshot"] if uses_snapshot
        else ["--to-sequence", account.get_status()["sequence"]])
    account.execute("DELETE FROM shop.orders WHERE id = 1")
    restart_with_damaged_tables(cluster, "s0")
    result = cluster.run(*command, check=False)
    assert result.returncode == 1 and "s0/data/accounts/" in result.stderr
    wait_until(lambda: account.get_owner() == "s1", timeout=20)
    assert count_orders(account) == ROW_COUNT - 1
    cluster.run(*command)
    assert count_orders(account) == ROW_COUNT


def test_status_is_true_after_discarding_the_damaged_logs_of_both_copies(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(server_count=2, settings=NO_ARCHIVE)
    account = create_flushed_copies(cluster, tmp_path / "snapshot")
    for server in cluster.servers:
        damage_largest_file(cluster, "log/*.log", server.name)
    assert cluster.run("verify", account.name, check=False).returncode == 1
    for server in cluster.servers:
        wait_until(lambda: server.read_metrics()[DAMAGED_METRIC] == 1, timeout=20)
    cluster.run("log", "discard", account.name, "--accept-history-loss")
    assert account.verify()["match"]
    wait_until(lambda: not list_problems(cluster))


def test_snapshot_of_the_only_copy_fails_on_damaged_tables(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(server_count=1)
    account = create_orders(cluster.create_account(), tmp_path / "first")
    damage_largest_file(cluster, "engine/*.sst")
    path = tmp_path / "second"
    result = cluster.run("snapshot", "create", account.name, "--output", path, check=False)
    assert result.returncode == 1 and ".sst" in result.stderr
    assert not path.exists()


def test_snapshot_omits_damaged_change_logs(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(server_count=1)
    account = create_orders(cluster.create_account(), tmp_path / "first")
    damage_largest_file(cluster, "log/*.log")
    path = tmp_path / "second"
    result = cluster.run("snapshot", "create", account.name, "--output", path)
    assert "no change logs" in result.stderr
    cluster.run("log", "discard", account.name, "--accept-history-loss")
    cluster.run("verify", account.name, "--snapshot", path)
    cluster.run("account", "drop", account.name)
    cluster.run("restore", account.name, "--snapshot", path)
    assert count_orders(account) == ROW_COUNT
    assert account.verify()["match"]


def test_restore_drops_damaged_change_logs(account: Account, tmp_path: Path) -> None:
    path = tmp_path / "snapshot"
    create_orders(account, path)
    damage_archived_file(path, "log/", 0.5)
    account.execute("INSERT INTO shop.orders (note) VALUES ('later')")
    account.cluster.run("verify", account.name, "--snapshot", path)
    copy = Account(account.cluster, f"{account.name}-copy", account.password)
    assert "no history" in account.cluster.run("restore", copy.name, "--snapshot", path).stderr
    assert count_orders(copy) == ROW_COUNT + 1
    assert copy.verify()["match"]


@pytest.mark.parametrize("name_prefix, size_fraction", [("engine/0", 0.5), ("engine/MANIFEST", 1)])
def test_every_command_refuses_damaged_tables(
    account: Account, tmp_path: Path, name_prefix: str, size_fraction: float
) -> None:
    path = tmp_path / "snapshot"
    create_orders(account, path)
    damage_archived_file(path, name_prefix, size_fraction)
    for command in (
        ["verify", account.name], ["restore", f"{account.name}-copy"],
        ["restore", account.name, "--in-place"],
    ):
        result = account.cluster.run(*command, "--snapshot", path, check=False)
        assert result.returncode == 1 and "engine" in result.stderr, command
    assert count_orders(account) == ROW_COUNT


def test_restore_that_finds_the_damaged_logins_of_the_only_copy_succeeds(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster = make_cluster(server_count=1, copies=1)
    account = create_orders(cluster.create_account(), tmp_path / "snapshot")
    account.execute("INSERT INTO shop.orders (note) VALUES ('after the snapshot')")
    sequence = account.get_status()["sequence"]
    cluster.stop()
    damage_largest_file(cluster, "engine/*.sst", size_fraction=0)
    cluster.start()
    cluster.run("restore", "copy", "--from-account", account.name, "--to-sequence", sequence)
    assert count_orders(Account(cluster, "copy", account.password)) == ROW_COUNT + 1
