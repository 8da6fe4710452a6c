"""`account repair`, on rows that release 0.3.0 stored under since corrected expressions."""

import json
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Account, Cluster
from harness.polling import wait_until
from harness.sql import get_error_number, query_rows

# `laps` has 1000.3 DOUBLE seconds under the indexed `duration AS (SEC_TO_TIME(seconds)) STORED`.
# `rates` has the FLOAT(7,3) rate 0.1 under `is_listed AS (rate IN (0.1, 5)) VIRTUAL`, which was 1.
# `tiers` also has the rate 7, and its `is_listed` is unique. `totals` has `total AS (id * 2)`.
# `notes` has no generated column.
SNAPSHOT = Path(__file__).parent / "dumps" / "corrected_results.snapshot"
# `laps` as above, with `hour AS (HOUR(created))` and `ratio AS (id / 3)`, both STORED. The writer
# had time_zone = '+09:00' and div_precision_increment = 12.
SESSION_SNAPSHOT = Path(__file__).parent / "dumps" / "session_values.snapshot"
WAITING_READ = "SET STATEMENT lock_wait_timeout = 1 FOR SELECT id FROM shop.laps"


@pytest.fixture
def account(cluster: Cluster) -> Iterator[Account]:
    restored = Account(cluster, f"corrected_{uuid.uuid4().hex[:8]}", "pw")
    cluster.run("restore", restored.name, "--snapshot", SNAPSHOT)
    yield restored
    restored.verify()


def repair_account(account: Account) -> tuple[int, dict[str, str]]:
    process = account.cluster.run("account", "repair", account.name, "--json", check=False)
    tables = json.loads(process.stdout)["tables"]
    return process.returncode, {table["table"]: table["state"] for table in tables}


def is_copy_waiting(account: Account) -> bool:
    with account.connect() as connection:
        return get_error_number(connection, WAITING_READ) == 1205


def test_stale_values_are_recomputed_unless_they_conflict(account: Account) -> None:
    account.cluster.run("account", "suspend", account.name)
    assert repair_account(account) == (
        1, {"laps": "repaired", "rates": "repaired", "tiers": "failed", "totals": "intact"})
    account.cluster.run("account", "resume", account.name)
    assert account.execute("SELECT id FROM shop.laps WHERE duration = '00:16:40.299999'") == [(1,)]
    assert account.execute("CHECK TABLE shop.rates")[-1][3] == "OK"
    assert account.execute("SELECT is_listed FROM shop.rates") == [(0,)]
    assert account.execute("SELECT is_listed FROM shop.tiers ORDER BY id") == [(1,), (0,)]

    account.execute("DELETE FROM shop.tiers WHERE id = 2")
    assert repair_account(account) == (
        0, {"laps": "intact", "rates": "intact", "tiers": "repaired", "totals": "intact"})


def test_reads_change_no_stored_value(account: Account) -> None:
    commits = account.read_change_log("shop")
    for _ in range(2):
        assert account.execute("SELECT is_listed FROM shop.rates") == [(0,)]
        assert account.execute("CHECK TABLE shop.rates")[-1][3] == "Corrupt"
        assert account.execute("SELECT MICROSECOND(duration) FROM shop.laps") == [(300000,)]
        assert account.execute("CHECK TABLE shop.laps")[-1][3] == "Corrupt"
    assert account.read_change_log("shop") == commits


@pytest.mark.parametrize("statement", [
    "DO 0", "ALTER TABLE rates ADD note INT", "ALTER TABLE rates COMMENT 'a'", "REPAIR TABLE rates",
])
def test_virtual_values_are_current_without_a_repair(account: Account, statement: str) -> None:
    account.execute(statement, database="shop")
    assert account.execute("SELECT is_listed FROM shop.rates WHERE NOT is_listed") == [(0,)]


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/upgrade_changes_results_of_stored_expressions.md")
def test_values_are_current_without_a_repair(account: Account) -> None:
    assert account.execute("SELECT MICROSECOND(duration) FROM shop.laps") == [(299999,)]


@pytest.mark.parametrize("setting, source, generated, value", [
    ("timestamp = 1600000000", "TIME", "DATETIME AS (source)", "10:00"),
    ("timestamp = 1600000000", "INT", "INT AS (YEAR(SEC_TO_TIME(source)))", "5"),
    ("timestamp = 1600000000", "TIME", "BOOL AS (source < TIMESTAMP'2021-01-01 00:00:00')", "1"),
    ("sql_mode = TRADITIONAL", "TEXT", "BOOL AS (DATE(source) IS NULL)", "1980-00-00"),
    ("sql_mode = NO_ZERO_DATE", "TEXT", "DATE AS (DATE(source))", "0000-00-00"),
    ("sql_mode = ALLOW_INVALID_DATES", "TEXT", "INT AS (DAY(source))", "2020-02-31"),
    ("sql_mode = NO_UNSIGNED_SUBTRACTION", "INT UNSIGNED", "INT AS (source - 5)", "1"),
    ("sql_mode = ''", "TEXT", "TINYINT AS (source)", "1000"),
])
def test_repair_keeps_values_of_another_day_or_mode(
        account: Account, setting: str, source: str, generated: str, value: str) -> None:
    account.execute(
        f"CREATE TABLE results (source {source}, result {generated} STORED)", f"SET {setting}",
        f"INSERT IGNORE INTO results (source) VALUES ('{value}')", database="shop")
    query = "SELECT CONCAT(result) FROM shop.results"
    expected = account.execute(query)
    assert repair_account(account)[1]["results"] == "intact"
    for sql_mode in ["DEFAULT", "''", "TRADITIONAL"]:
        assert account.execute(f"SET sql_mode = {sql_mode}", "REPAIR TABLE shop.results",
                               query) == expected


def test_repair_follows_a_move(account: Account) -> None:
    account.execute("DROP TABLE shop.tiers")
    account.move_to("s0")
    with account.connect("shop") as reader:
        query_rows(reader, "BEGIN")
        query_rows(reader, "SELECT * FROM laps")
        repair = account.cluster.spawn("account", "repair", account.name)
        wait_until(lambda: is_copy_waiting(account), "the repair waits for the reader")
        account.move_to("s1")
    assert repair.wait() == 0, repair.stdout.read() + repair.stderr.read()
    assert account.execute("SELECT MICROSECOND(duration) FROM shop.laps") == [(299999,)]


def test_repair_keeps_values_of_the_writers_session(cluster: Cluster) -> None:
    account = Account(cluster, f"session_{uuid.uuid4().hex[:8]}", "pw")
    cluster.run("restore", account.name, "--snapshot", SESSION_SNAPSHOT)
    assert repair_account(account) == (0, {"laps": "repaired"})
    assert account.execute("SELECT CONCAT(duration), hour, CONCAT(ratio) FROM shop.laps") == [
        ("00:16:40.299999", 3, "0.333333333000")]


def test_alteration_keeps_the_division_scale(account: Account) -> None:
    account.execute(
        "SET div_precision_increment = 12",
        "CREATE TABLE thirds (n INT, third DECIMAL(20, 12) AS (n / 3) STORED UNIQUE)",
        "INSERT INTO thirds (n) VALUES (1)", database="shop")
    account.move_to("s1" if account.get_owner() == "s0" else "s0")
    assert account.execute(
        "ALTER TABLE thirds MODIFY n BIGINT", "REPAIR TABLE thirds",
        "INSERT INTO thirds (n) VALUES (4)", "SELECT CONCAT(third) FROM thirds ORDER BY n",
        database="shop") == [("0.333333333333",), ("1.333333333333",)]
