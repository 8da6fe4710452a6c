"""Opens the crashed data directories, etcd records, snapshot file and archive of each release."""

import json
import shutil
import tarfile
from pathlib import Path

import pytest

from harness import Account, wait_until
from harness.archive import restore_all
from harness.sql import get_error_number, open_connection, query_value
from upgrade.contents import ACCOUNT_NAMES, PASSWORD, PROGRAM_QUERIES, read_history, read_tables

FIXTURE_DIRECTORY = Path(__file__).parent
# The fixtures' history must not expire, whatever the date of the test run.
SETTINGS = {"change_log.retention_age": "438000h"}
for_each_release = pytest.mark.parametrize(
    "archive_path", sorted(FIXTURE_DIRECTORY.glob("*.tar.xz")), ids=lambda path: path.name)


def extract_archive(archive_path, directory):
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory)
    return json.loads((directory / "expected.json").read_text())


def check_programs(account, expected):
    """Checks stored programs and account defaults, which releases before 0.4.0 lack."""
    if "programs" in expected:
        assert read_tables(account, PROGRAM_QUERIES) == expected["programs"]
        assert account.execute(
            "CALL add_visit('index')", "SELECT length FROM visits WHERE page = 'index'",
            database="programs") == [(5,)]


@for_each_release
@pytest.mark.parametrize("loses_etcd", [False, True])
def test_crashed_cluster_opens_whole(make_cluster, archive_path, loses_etcd):
    cluster = make_cluster(server_count=3, settings=SETTINGS, start=False)
    expected = extract_archive(archive_path, cluster.directory)
    if loses_etcd:
        shutil.rmtree(cluster.etcd_members[0].directory / "data")
    cluster.start()
    if loses_etcd:
        cluster.run("directory", "rebuild")
    for name in ACCOUNT_NAMES:
        account = Account(cluster, name, PASSWORD)
        assert {"tables": read_tables(account), "history": read_history(account)} == expected[name]
        account.move_to("s2")
        assert {"tables": read_tables(account), "history": read_history(account)} == expected[name]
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
        check_programs(account, expected)
        wait_until(lambda: account.get_status()["standby"])
        account.verify()
    cluster.run("verify", ACCOUNT_NAMES[0], "--snapshot", cluster.directory / "snapshot")
    cluster.create_account("later")


@for_each_release
def test_snapshot_file_restores_into_a_new_cluster(make_cluster, archive_path, tmp_path):
    expected = extract_archive(archive_path, tmp_path)
    cluster = make_cluster(server_count=1)
    cluster.run("restore", "restored", "--snapshot", tmp_path / "snapshot", "--no-replay")
    account = Account(cluster, "restored", PASSWORD)
    assert read_tables(account) == expected["snapshot"]
    check_programs(account, expected)
    account.verify()


def test_archive_restores_into_a_new_cluster(make_cluster, tmp_path):
    expected = extract_archive(FIXTURE_DIRECTORY / "c7f2cd3.tar.xz", tmp_path)
    cluster = make_cluster(server_count=2)
    assert restore_all(cluster, f"file://{tmp_path}/archive") == dict.fromkeys(
        ACCOUNT_NAMES, "restored")
    for name in ACCOUNT_NAMES:
        account = Account(cluster, name, PASSWORD)
        assert read_tables(account) == expected[name]["tables"]
        assert cluster.run_json("account", "limits", name)["connections"] == 77
        with open_connection(cluster.base_port, f"{name}_web", PASSWORD) as connection:
            assert query_value(connection, "SELECT COUNT(*) FROM shop.totals") == 2
        check_programs(account, expected)
        account.verify()
