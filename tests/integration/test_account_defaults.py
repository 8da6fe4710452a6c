"""SET GLOBAL, which sets the variables with which an account's sessions start."""

import uuid
from pathlib import Path
from typing import Callable

import pytest
from pymysql.constants import CLIENT

from harness import Account, Cluster
from harness.commands import run_tenantdb
from harness.sql import Connection, get_error_number, open_connection, query_rows, query_value

COM_RESET_CONNECTION = 0x1F
# Stored by release 0.4.0, with the table shop.items and the defaults autocommit = 0,
# sql_mode = 'NO_BACKSLASH_ESCAPES,ANSI_QUOTES' and time_zone = '+05:00'.
REFUSED_DEFAULTS_SNAPSHOT = Path(__file__).parent / "dumps" / "refused_defaults.snapshot"
READ_VARIABLES = "SELECT @@time_zone, @@sql_mode, @@collation_server"


def reset_connection(connection: Connection) -> None:
    getattr(connection, "_execute_command")(COM_RESET_CONNECTION, b"")
    getattr(connection, "_read_ok_packet")()


def test_defaults_apply_to_new_sessions_of_one_account(cluster: Cluster, account: Account) -> None:
    neighbour = cluster.create_account(server="s0")
    with account.connect() as first:
        query_rows(first, "SET GLOBAL time_zone = 'Europe/Berlin'")
        with account.connect() as second:
            assert str(query_value(second, "SELECT FROM_UNIXTIME(0)")) == "1970-01-01 01:00:00"
            query_rows(first, "SET GLOBAL time_zone = '+05:00'")
            account.move_to("s1")
            read_zones = "SELECT @@time_zone, @@global.time_zone"
            assert query_rows(first, read_zones) == [("SYSTEM", "+05:00")]
            assert query_rows(second, read_zones) == [("Europe/Berlin", "+05:00")]
            reset_connection(second)
            assert query_value(second, "SELECT @@time_zone") == "+05:00"
        query_rows(first, "SET time_zone = DEFAULT, GLOBAL time_zone = DEFAULT")
        assert query_rows(first, read_zones) == [("+05:00", "SYSTEM")]
        query_rows(first, "SET GLOBAL time_zone = '+01:00', SESSION time_zone = DEFAULT")
        assert query_rows(first, read_zones) == [("+01:00", "+01:00")]
    assert neighbour.execute(read_zones) == [("SYSTEM", "SYSTEM")]


def test_handshake_options_take_precedence(account: Account) -> None:
    account.execute(
        "SET GLOBAL character_set_client = latin1, collation_connection = latin1_bin, "
        "sql_mode = 'ANSI_QUOTES', wait_timeout = 100, interactive_timeout = 200")
    statement = "SELECT @@character_set_client, @@collation_connection, @@sql_mode, @@wait_timeout"
    assert account.execute(statement) == [("utf8mb4", "utf8mb4_general_ci", "ANSI_QUOTES", 100)]
    with account.connect(client_flag=CLIENT.IGNORE_SPACE | CLIENT.INTERACTIVE) as connection:
        account.move_to("s1")
        assert query_rows(connection, statement) == [
            ("utf8mb4", "utf8mb4_general_ci", "ANSI_QUOTES,IGNORE_SPACE", 200)]


def test_set_global_is_independent_of_the_transaction(account: Account) -> None:
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.items (id INT)")
    with account.connect("shop", autocommit=False) as connection:
        query_rows(connection, "SET GLOBAL div_precision_increment = 5")
        assert query_value(connection, "SELECT @@in_transaction") == 0
        query_rows(connection, "INSERT INTO items VALUES (1)")
        query_rows(connection, "SET GLOBAL sql_mode = ''")
        connection.rollback()
    assert account.execute(
        "SELECT @@div_precision_increment, @@sql_mode, COUNT(*) FROM shop.items") == [(5, "", 0)]


def test_refused_statement_changes_nothing(account: Account) -> None:
    login = f"{account.name}_web"
    account.execute(f"GRANT ALL ON *.* TO {login} IDENTIFIED BY 'secret'")
    with account.connect() as connection:
        for assignment, error_number in [
            ("time_zone = 'Nowhere'", 1298), ("max_connections = 1", 1227), ("timestamp = 1", 1228),
            ("sql_safe_updates = 1", 1235),
            # The greeting could not announce these.
            ("autocommit = 0", 1235), ("sql_mode = 'ANSI,NO_BACKSLASH_ESCAPES'", 1235),
        ]:
            statement = f"SET GLOBAL time_zone = '+01:00', {assignment}"
            assert get_error_number(connection, statement) == error_number
            assert get_error_number(connection, f"{statement}, @other = 1") == error_number
        with open_connection(connection.port, login, "secret") as other:
            assert get_error_number(other, "SET GLOBAL time_zone = '+01:00'") == 1227
    assert account.execute("SELECT @@time_zone") == [("SYSTEM",)]


@pytest.mark.parametrize("name, value", [("tx_read_only", 1), ("max_statement_time", "0.000001")])
def test_restrictive_default_can_be_undone(account: Account, name: str, value: object) -> None:
    account.execute(f"SET GLOBAL {name} = {value}")
    account.execute(f"SET GLOBAL {name} = DEFAULT")
    account.execute("CREATE DATABASE shop")


def test_defaults_survive_a_failover_and_a_restore(
    make_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = make_cluster(server_count=2, start=False)
    cluster.servers[0].configure({
        "account_defaults.time_zone": "Europe/Berlin", "account_defaults.sql_mode": "",
        "account_defaults.character_set": "latin1"})
    cluster.start()
    account = cluster.create_account(server="s0")
    assert account.execute(READ_VARIABLES) == [("Europe/Berlin", "", "latin1_swedish_ci")]
    assert "latin1" in account.execute("CREATE DATABASE shop", "SHOW CREATE DATABASE shop")[0][1]
    account.execute("SET GLOBAL sql_mode = 'ANSI_QUOTES'")
    expected = [("Europe/Berlin", "ANSI_QUOTES", "latin1_swedish_ci")]

    account.verify()
    cluster.run("snapshot", "create", account.name, "--output", tmp_path / "snapshot")
    cluster.run("restore", "copy", "--snapshot", tmp_path / "snapshot")
    assert Account(cluster, "copy", account.password).execute(READ_VARIABLES) == expected
    cluster.servers[0].kill()
    with account.connect(server="s1") as connection:
        assert query_rows(connection, READ_VARIABLES) == expected


@pytest.mark.parametrize("name", ["time_zone", "sql_mode", "character_set", "collation"])
def test_invalid_setting_is_refused(cluster: Cluster, name: str) -> None:
    result = run_tenantdb(
        "server", "--config", cluster.servers[0].configuration_path, "--check",
        f"--set=account_defaults.{name}=nonsense", check=False)
    assert result.returncode != 0 and "nonsense" in result.stderr.lower()


def test_restore_removes_refused_defaults(cluster: Cluster) -> None:
    account = Account(cluster, f"defaults_{uuid.uuid4().hex[:8]}", "pw")
    result = cluster.run("restore", account.name, "--snapshot", REFUSED_DEFAULTS_SNAPSHOT)
    account.execute("INSERT INTO shop.items VALUES (1)")
    assert account.execute("SELECT id FROM shop.items") == [(1,)]
    assert account.execute("SELECT @@sql_mode, @@time_zone") == [("ANSI_QUOTES", "+05:00")]
    assert "autocommit=0" in result.stderr
    account.verify()
