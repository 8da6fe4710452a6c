"""CREATE USER, GRANT and REVOKE, and what they allow."""

import pymysql
import pytest

from harness import Account, Cluster
from harness.sql import Connection, get_error_number, open_connection, query_rows, query_value

# PASSWORD('x')
IMPORTED_HASH = "*B69027D44F6E5EDC07F1AEAD1477967B16F28227"


def log_in(account: Account, name: str, password: str = "x") -> Connection:
    return open_connection(account.cluster.get_server("s1").sql_port, name, password)


def assert_login_refused(account: Account, name: str, password: str = "x") -> None:
    with pytest.raises(pymysql.OperationalError, match="1045"):
        log_in(account, name, password)


@pytest.fixture
def user(account: Account) -> str:
    """A login with no privileges, beside the databases `shop` and `secret`."""
    name = f"user_{account.name}"
    account.execute(
        "CREATE DATABASE shop", "CREATE DATABASE secret", "CREATE TABLE shop.t (a INT)",
        "CREATE TABLE secret.t (a INT)", "INSERT INTO secret.t VALUES (42)",
        f"CREATE USER `{name}` IDENTIFIED BY PASSWORD '{IMPORTED_HASH}'",
    )
    return name


def test_grants_apply_to_open_sessions_and_follow_a_move(account: Account, user: str) -> None:
    with log_in(account, user) as connection:
        assert get_error_number(connection, "USE shop") == 1044
        account.execute(f"GRANT SELECT, INSERT ON shop.* TO `{user}`")
        account.move_to("s2")
        query_rows(connection, "INSERT INTO shop.t VALUES (1)")
        assert query_rows(connection, "SHOW DATABASES") == [("information_schema",), ("shop",)]
        assert query_rows(connection, "SHOW GRANTS")[1] == (
            f"GRANT SELECT, INSERT ON `shop`.* TO `{user}`@`%`",)
        account.execute(f"REVOKE INSERT ON shop.* FROM `{user}`")
        assert get_error_number(connection, "INSERT INTO shop.t VALUES (1)") == 1142
        account.execute(f"DROP USER `{user}`")
        assert get_error_number(connection, "SELECT * FROM shop.t") == 1045
    assert_login_refused(account, user)


def test_other_databases_are_out_of_reach(account: Account, user: str) -> None:
    account.execute(f"GRANT ALL ON shop.* TO `{user}`")
    expected_errors = {
        "SELECT * FROM secret.t": 1142,
        "SELECT * FROM secret.missing": 1142,
        "INSERT INTO shop.t SELECT * FROM secret.t": 1142,
        "UPDATE shop.t SET a = (SELECT a FROM secret.t)": 1142,
        "SET @a = (SELECT a FROM secret.t)": 1142,
        "EXPLAIN SELECT * FROM secret.t": 1142,
        "CREATE TABLE shop.c LIKE secret.t": 1142,
        "CREATE TABLE shop.c SELECT * FROM secret.t": 1142,
        "CREATE TABLE shop.c (a INT REFERENCES secret.t (a))": 1142,
        "CREATE VIEW shop.v AS SELECT * FROM secret.t": 1142,
        "RENAME TABLE secret.t TO shop.c": 1142,
        "RENAME TABLE shop.t TO secret.c": 1142,
        "ALTER TABLE secret.t ADD b INT": 1142,
        "TRUNCATE secret.t": 1142,
        "DROP TABLE secret.t": 1142,
        "CHECKSUM TABLE secret.t": 1142,
        "SHOW CREATE TABLE secret.t": 1142,
        "SHOW TABLES FROM secret": 1044,
        "LOCK TABLES secret.t READ": 1044,
        "DROP DATABASE secret": 1044,
        "CREATE DATABASE other": 1044,
        f"GRANT SELECT ON secret.* TO `{user}`": 1044,
        f"GRANT SELECT ON shop.* TO `{user}`": 1044,
        "CREATE USER other": 1227,
        f"SET PASSWORD FOR `{account.name}` = PASSWORD('y')": 1227,
        f"SHOW GRANTS FOR `{account.name}`": 1227,
    }
    with log_in(account, user) as connection:
        assert {
            statement: get_error_number(connection, statement) for statement in expected_errors
        } == expected_errors
        assert query_rows(
            connection, "SELECT * FROM information_schema.columns WHERE table_schema = 'secret'"
        ) == []


def test_views_use_the_current_grants_of_their_definer(account: Account, user: str) -> None:
    account.execute(
        f"GRANT ALL ON shop.* TO `{user}`", f"GRANT SELECT ON secret.* TO `{user}`",
        "CREATE VIEW shop.by_main AS SELECT a FROM secret.t",
        "CREATE SQL SECURITY INVOKER VIEW shop.by_invoker AS SELECT a FROM secret.t",
    )
    with log_in(account, user) as connection:
        query_rows(connection, "CREATE VIEW shop.by_user AS SELECT a FROM secret.t")
        assert query_value(connection, "SELECT a FROM shop.by_user") == 42
        assert get_error_number(connection, "DELETE FROM shop.by_user") is not None
        account.execute(f"REVOKE ALL ON secret.* FROM `{user}`")
        assert query_value(connection, "SELECT a FROM shop.by_main") == 42
        assert get_error_number(connection, "SELECT a FROM shop.by_user") == 1356
        assert get_error_number(connection, "SELECT a FROM shop.by_invoker") in (1142, 1356)


def test_hosts_select_the_login(account: Account) -> None:
    name = f"{account.name}_web"
    account.execute(f"CREATE USER `{name}`@'10.%' IDENTIFIED BY 'x'")
    assert_login_refused(account, name)
    account.execute(
        f"CREATE USER `{name}`@'%' IDENTIFIED BY 'y'",
        f"GRANT USAGE ON *.* TO `{name}`@localhost IDENTIFIED BY 'x'",
    )
    assert_login_refused(account, name, "y")
    with log_in(account, name) as connection:
        assert query_value(connection, "SELECT CURRENT_USER()") == f"{name}@localhost"
        query_rows(connection, "SET PASSWORD = PASSWORD('z')")
    log_in(account, name, "z").close()


def test_login_names_are_unique_in_the_cluster(
    cluster: Cluster, account: Account, user: str
) -> None:
    other = cluster.create_account(server="s1")
    with other.connect() as connection:
        assert get_error_number(connection, f"CREATE USER `{user}`") == 1396
        account.execute(f"DROP USER `{user}`")
        query_rows(connection, f"CREATE USER `{user}` IDENTIFIED BY 'x'")
    with log_in(other, user) as connection:
        assert query_rows(connection, "SHOW DATABASES") == [("information_schema",)]


@pytest.mark.parametrize("statement, error_number", [
    ("CREATE USER `{new}`, `{own}`", 1396),
    ("CREATE USER `{new}`, `{foreign}`", 1396),
    ("GRANT SELECT ON shop.* TO `{new}` IDENTIFIED BY 'x', missing", 1133),
])
def test_failed_statement_reserves_no_login_name(
    cluster: Cluster, account: Account, user: str, statement: str, error_number: int
) -> None:
    other = cluster.create_account(server="s1")
    with account.connect() as connection:
        assert get_error_number(connection, statement.format(
            new=f"{user}_new", own=user, foreign=other.name)) == error_number
    other.execute(f"CREATE USER `{user}_new`")
    log_in(account, user).close()


def test_main_login_keeps_its_rights(account: Account, user: str) -> None:
    account.execute(f"GRANT ALL ON *.* TO `{user}` WITH GRANT OPTION")
    with log_in(account, user) as connection:
        for statement in (
            "DROP USER {}", "REVOKE ALL ON *.* FROM {}", "ALTER USER {} IDENTIFIED BY 'y'",
            "CREATE USER {}@localhost", "CREATE OR REPLACE USER {}",
        ):
            assert get_error_number(connection, statement.format(f"`{account.name}`")) == 1396


def test_kill_needs_the_same_login_or_a_privilege(account: Account, user: str) -> None:
    with account.connect() as main, log_in(account, user) as connection:
        main_id = query_value(main, "SELECT CONNECTION_ID()")
        user_id = query_value(connection, "SELECT CONNECTION_ID()")
        assert [row[0] for row in query_rows(connection, "SHOW PROCESSLIST")] == [user_id]
        assert get_error_number(connection, f"KILL {main_id}") == 1095
        query_rows(main, f"KILL QUERY {user_id}")
