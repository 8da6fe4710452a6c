"""Statements that free storage, and those that an account above its limit can still run."""

from pathlib import Path

import pytest

from harness import Account
from harness.sql import get_error_number, query_rows

SECRET = bytes(range(100, 124))


def create_requests(account: Account, engine: str = "InnoDB") -> None:
    rows = ", ".join(
        f"({row_id}, CONCAT(x'{SECRET.hex()}', REPEAT('x', 2000)), 7)" for row_id in range(200))
    account.execute(
        "CREATE DATABASE shop", "USE shop",
        f"CREATE TABLE requests (id INT PRIMARY KEY, body BLOB, code INT) ENGINE={engine}",
        f"INSERT INTO requests VALUES {rows}")


@pytest.mark.parametrize("engine, statement", [
    ("InnoDB", "OPTIMIZE TABLE requests"), ("InnoDB", "ALTER TABLE requests FORCE"),
    ("InnoDB", "ALTER TABLE requests ENGINE=InnoDB"),
    ("InnoDB", "ALTER TABLE requests ALGORITHM=COPY"), ("MyISAM", "DO 0"),
])
def test_rebuild_removes_dropped_values(
    account: Account, tmp_path: Path, engine: str, statement: str
) -> None:
    create_requests(account, engine)
    account.cluster.run("account", "limits", account.name, "--storage", "100KiB")
    assert account.execute(
        "ALTER TABLE requests DROP body", statement, "INSERT INTO requests VALUES (200, 7)",
        "SELECT SUM(code) FROM requests", database="shop") == [(201 * 7,)]
    account.verify()
    account.cluster.run("log", "discard", account.name, "--accept-history-loss")
    account.cluster.run("snapshot", "create", account.name, "--output", tmp_path / "snapshot")
    assert SECRET not in (tmp_path / "snapshot").read_bytes()


def test_only_additions_fail_above_the_limit(account: Account) -> None:
    create_requests(account)
    login = f"{account.name}_web"
    account.execute(f"CREATE USER {login}", "CREATE TABLE shop.small (id INT, x INT, KEY k (x))")
    account.cluster.run("account", "limits", account.name, "--storage", "100KiB")
    with account.connect("shop") as connection:
        for statement in [
            "TRUNCATE small", "ALTER TABLE small DROP KEY k", "ALTER TABLE small DROP x",
            "RENAME TABLE small TO renamed", f"ALTER USER {login} ACCOUNT LOCK",
            f"SET PASSWORD FOR {login} = PASSWORD('secret')", "SET GLOBAL time_zone = '+01:00'",
        ]:
            query_rows(connection, statement)
        for statement in [
            "INSERT INTO renamed VALUES (1)", "CREATE TABLE other (id INT)",
            "ALTER TABLE requests ADD KEY (code)", f"CREATE USER {login}2",
            f"GRANT SELECT ON shop.* TO {login}",
        ]:
            assert get_error_number(connection, statement) == 1114, statement
        query_rows(connection, "DROP TABLE renamed")
