"""Accounts and checks that the tests of the archive share."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pymysql

from . import query_rows, wait_until
from .cluster import Account, Cluster


def create_shop(cluster: Cluster, name: str, server: str | None = None) -> Account:
    account = cluster.create_account(name, server)
    account.execute("CREATE DATABASE shop",
                    "CREATE TABLE shop.t (id INT PRIMARY KEY, v LONGTEXT)")
    return account


def insert_row(account: Account, row_id: int, size: int = 1) -> None:
    account.execute(f"INSERT INTO shop.t VALUES ({row_id}, REPEAT('x', {size}))")


def read_ids(cluster: Cluster, login: str, table: str = "shop.t") -> list[int]:
    with pymysql.connect(host="127.0.0.1", port=cluster.servers[0].sql_port, user=login,
                         password="test-password") as connection:
        return [row[0] for row in query_rows(connection, f"SELECT id FROM {table} ORDER BY id")]


def wait_until_archived(cluster: Cluster) -> None:
    wait_until(lambda: cluster.run_json("archive", "status") == {
        "lag_seconds": 0, "pending_erasures": [], "accounts": [], "problems": []})


def create_packed_shop(cluster: Cluster, server: str = "s0") -> Account:
    """Returns the account acme, whose last commit inserts row 1 and is only in a pack."""
    account = create_shop(cluster, "acme", server)
    wait_until_archived(cluster)
    insert_row(account, 1)
    wait_until_archived(cluster)
    return account


def hand_over(account: Account) -> None:
    """Moves the account to its standby, which continues from the packs and writes no segment."""
    account.move_to(wait_until(lambda: account.get_status()["standby"]))
    wait_until_archived(account.cluster)


def read_problems(cluster: Cluster) -> str:
    return "\n".join(cluster.run_json("archive", "status")["problems"])


def restore_all(cluster: Cluster, url: str, *arguments: str) -> dict[str, str]:
    report = cluster.run_json("restore", "--all", "--archive", url, *arguments)
    return {account["name"]: account["state"] for account in report["accounts"]}


def damage_object(path: Path) -> None:
    contents = bytearray(path.read_bytes())
    contents[-1] ^= 1
    path.write_bytes(contents)


@contextmanager
def hide_archive(cluster: Cluster) -> Iterator[None]:
    """Empties the archive's directory, like an unmounted volume, so a recovery can lose commits."""
    server = cluster.servers[0]
    directory = server.directory / server.get_setting("archive.url").removeprefix("file:")
    volume = directory.rename(directory.with_name(f"{directory.name}.hidden"))
    directory.mkdir(exist_ok=True)

    def restore_directory() -> bool:
        # An upload that was in progress can create files in the empty directory.
        shutil.rmtree(directory, ignore_errors=True)
        with suppress(OSError):
            volume.rename(directory)
        return not volume.exists()

    try:
        yield
    finally:
        wait_until(restore_directory, "the archive's directory is restored")
