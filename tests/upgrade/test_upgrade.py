"""Opens the crashed data directories, etcd records and snapshot file of each release."""

import json
import shutil
import tarfile
from pathlib import Path

import pytest

from harness import Account, wait_until
from harness.sql import get_error_number, open_connection, query_value
from upgrade.contents import ACCOUNT_NAMES, PASSWORD, read_history, read_tables

pytestmark = pytest.mark.parametrize(
    "archive_path", sorted(Path(__file__).parent.glob("*.tar.xz")), ids=lambda path: path.name)


def extract_archive(archive_path, directory):
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory)
    return json.loads((directory / "expected.json").read_text())


@pytest.mark.parametrize("loses_etcd", [False, True])
def test_crashed_cluster_opens_whole(make_cluster, archive_path, loses_etcd):
    cluster = make_cluster(server_count=3, start=False)
    expected = extract_archive(archive_path, cluster.directory)
    if loses_etcd:
        shutil.rmtree(cluster.etcd_members[0].directory / "data")
    cluster.start()
    if loses_etcd:
        cluster.run("directory", "rebuild")
    for name in ACCOUNT_NAMES:
        account = Account(cluster, name, PASSWORD)
        assert {"history": read_history(account), "tables": read_tables(account)} == expected[name]
        # The first use of `orders` adds one commit, which marks its generated column as verified.
        wait_until(lambda: read_history(account) != expected[name]["history"])
        history = read_history(account)
        assert history | {"shop": history["shop"][:-1]} == expected[name]["history"]
        account.move_to("s2")
        assert (read_tables(account), read_history(account)) == (expected[name]["tables"], history)
        assert cluster.run_json("account", "limits", name)["connections"] == 77
        with open_connection(cluster.base_port, f"{name}_web", PASSWORD) as connection:
            assert query_value(connection, "SELECT COUNT(*) FROM shop.totals") == 2
            assert get_error_number(connection, "DELETE FROM shop.orders") == 1142
        with account.connect("shop") as connection:
            assert [get_error_number(connection, statement) for statement in [
                "INSERT INTO customers (name) VALUES ('ZOE flushed')",
                "INSERT INTO orders (customer, net) VALUES (9, 1)",
                "INSERT INTO orders (customer, net) VALUES (1, -1)",
                "INSERT INTO orders (customer, net) VALUES (1, 1)",
            ]] == [1062, 1452, 4025, None]
        wait_until(lambda: account.get_status()["standby"])
        account.verify()
    cluster.run("verify", ACCOUNT_NAMES[0], "--snapshot", cluster.directory / "snapshot")
    cluster.create_account("later")


def test_snapshot_file_restores_into_a_new_cluster(make_cluster, archive_path, tmp_path):
    expected = extract_archive(archive_path, tmp_path)
    cluster = make_cluster(server_count=1)
    cluster.run("restore", "restored", "--snapshot", tmp_path / "snapshot", "--no-replay")
    account = Account(cluster, "restored", PASSWORD)
    assert read_tables(account) == expected["snapshot"]
    account.verify()
