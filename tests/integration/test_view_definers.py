"""A view keeps its DEFINER, and never has more privileges than that login or its creator."""

import pytest

from harness import Account
from harness.sql import Connection, get_error_number, open_connection, query_rows, query_value


def connect_as(account: Account, role: str) -> Connection:
    port = account.cluster.get_server("s0").sql_port
    return open_connection(port, f"{account.name}_{role}", "x", "reports")


@pytest.fixture(autouse=True)
def create_logins(account: Account) -> None:
    """`reader` can read `private`. `partner` has every privilege on `reports` only."""
    account.execute(
        "CREATE DATABASE reports", "CREATE DATABASE private",
        "CREATE TABLE private.t (a INT)", "INSERT INTO private.t VALUES (42)",
        f"GRANT SELECT ON private.* TO `{account.name}_reader` IDENTIFIED BY 'x'",
        f"GRANT ALL ON reports.* TO `{account.name}_partner` IDENTIFIED BY 'x'",
    )


def format_view(definer: str) -> str:
    return f"CREATE DEFINER={definer} VIEW reports.v AS SELECT a FROM private.t"


def test_stated_definer_limits_the_view(account: Account) -> None:
    account.execute(format_view(f"`{account.name}_reader`"))
    assert account.execute("SELECT definer FROM information_schema.views") == [
        (f"{account.name}_reader@%",)]
    with connect_as(account, "partner") as connection:
        assert query_value(connection, "SELECT a FROM v") == 42
        assert get_error_number(connection, "DELETE FROM v") == 1356
        account.execute(f"DROP USER `{account.name}_reader`")
        assert get_error_number(connection, "SELECT a FROM v") == 1449


def test_missing_definer_grants_nothing_until_it_is_created(account: Account) -> None:
    account.execute(format_view(f"`{account.name}_later`"))
    assert account.execute("SELECT a FROM reports.v") == [(42,)]
    with connect_as(account, "partner") as connection:
        assert get_error_number(connection, "SELECT a FROM v") == 1449
        account.execute(f"GRANT SELECT ON private.* TO `{account.name}_later` IDENTIFIED BY 'x'")
        assert query_value(connection, "SELECT a FROM v") == 42


@pytest.mark.parametrize("definer", ["root@localhost", "`{}`@localhost"])
def test_administrator_becomes_the_main_login(account: Account, definer: str) -> None:
    account.execute(format_view(definer.format(account.name)))
    with connect_as(account, "partner") as connection:
        assert query_value(connection, "SELECT a FROM v") == 42


def test_other_login_does_not_lend_its_privileges_to_a_stated_definer(account: Account) -> None:
    account.execute(f"GRANT ALL ON *.* TO `{account.name}_deployer` IDENTIFIED BY 'x'")
    with connect_as(account, "deployer") as connection:
        query_rows(connection, format_view(f"`{account.name}_reader`"))
        assert query_value(connection, "SELECT a FROM v") == 42
    with connect_as(account, "partner") as connection:
        assert get_error_number(connection, "DELETE FROM v") in (1142, 1356)
