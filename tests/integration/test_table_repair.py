"""CHECK TABLE finds rows that contradict their table's definition, and REPAIR TABLE fixes them."""

import uuid
from pathlib import Path

import pytest

from harness import Account, Cluster
from harness.sql import get_error_number, query_rows
from harness.tenant import Tenant

# Written by a build whose cascades skipped generated columns and checks. Deleting team 1 has set
# `team_id` to NULL in player 10, whose indexed `is_free AS (team_id IS NULL)` is still 0, and in
# coach 30, despite `CONSTRAINT employed CHECK (team_id IS NOT NULL)`. Team 2 has player 20 and
# coach 40.
STALE_SNAPSHOT = Path(__file__).parent / "dumps" / "stale_rows.snapshot"
REPAIR_MESSAGE = (
    "Repaired: Generated column 'is_free' is stale in 1 row(s), first at primary key '10'")


@pytest.fixture
def stale_account(cluster: Cluster) -> Account:
    name = f"stale_{uuid.uuid4().hex[:8]}"
    cluster.run("restore", name, "--snapshot", STALE_SNAPSHOT)
    return Account(cluster, name, "pw")


def list_messages(account: Account, statement: str) -> list[str]:
    return [row[3] for row in account.execute(statement, database="shop")]


def test_stale_generated_column_is_repaired(stale_account: Account) -> None:
    assert list_messages(stale_account, "REPAIR TABLE player, team") == [REPAIR_MESSAGE, "OK", "OK"]
    assert list_messages(stale_account, "CHECK TABLE player") == ["OK"]
    assert stale_account.execute(
        "SELECT id FROM shop.player FORCE INDEX (is_free) WHERE is_free = 1") == [(10,)]
    stale_account.verify()


@pytest.mark.parametrize("uses_snapshot", [True, False])
def test_in_place_restore_undoes_a_repair(stale_account: Account, uses_snapshot: bool) -> None:
    target = ["--to-sequence", stale_account.get_status()["sequence"]]
    list_messages(stale_account, "REPAIR TABLE player")
    stale_account.cluster.run("restore", stale_account.name, "--in-place",
                              *(["--snapshot", STALE_SNAPSHOT] if uses_snapshot else target))
    changes = stale_account.read_change_log("shop")[-1]["changes"]
    assert [change["after"]["is_free"] for change in changes
            if change["after"] and change["after"]["id"] == "10"] == ["0"]
    assert list_messages(stale_account, "REPAIR TABLE player") == [REPAIR_MESSAGE, "OK"]
    stale_account.verify()


def test_violated_check_is_reported_and_its_row_is_kept(stale_account: Account) -> None:
    for operation in ["CHECK", "REPAIR", "CHECK"]:
        assert list_messages(stale_account, f"{operation} TABLE coach") == [
            "CONSTRAINT `employed` fails for 1 row(s), first at primary key '30'; "
            "update or delete them", "Corrupt"]
    with stale_account.connect() as connection:
        query_rows(connection, "UPDATE shop.coach SET team_id = 2")
        assert get_error_number(connection, "DELETE FROM shop.team") == 4025
        assert query_rows(connection, "SELECT * FROM shop.coach") == [(30, 2), (40, 2)]
    assert list_messages(stale_account, "CHECK TABLE coach") == ["OK"]


def test_valid_rows_pass_in_another_time_zone(tenant: Tenant) -> None:
    assert tenant.execute(
        "CREATE TABLE t (created TIMESTAMP NULL CHECK (HOUR(created) = 3),"
        " day DATE AS (DATE(created)), weekday INT AS (WEEKDAY(day)))",
        "SET time_zone = '+09:00'", "INSERT INTO t (created) VALUES ('2020-01-02 03:00:00')",
        "ALTER TABLE t ADD settings JSON NOT NULL", "SET time_zone = '+00:00'", "CHECK TABLE t",
    )[0][2:] == ("status", "OK")


def test_repair_keeps_a_null_date_that_the_writers_mode_gave(account: Account) -> None:
    account.execute(
        "CREATE DATABASE shop", "SET sql_mode = 'NO_ZERO_IN_DATE'",
        "CREATE TABLE shop.t (text CHAR(10), day DATE AS (CAST(text AS DATE)) STORED)",
        "INSERT INTO shop.t (text) VALUES ('2020-00-10')")
    assert list_messages(account, "REPAIR TABLE t") == ["OK"]
    assert account.execute("SELECT day FROM shop.t") == [(None,)]
