"""A login reaches nothing of another account, even one on the same server."""

from typing import Callable

import pymysql
import pytest

from harness import Account, Cluster, query_rows, query_value
from harness.sql import get_error_number, open_connection

SECRET = "neighbours_secret"


@pytest.fixture
def neighbour(cluster: Cluster) -> Account:
    """Has SECRET in the name of a database, a table, a column and a login, and in a row."""
    other = cluster.create_account(server="s0", password="neighbour-password")
    other.execute(
        f"CREATE DATABASE {SECRET}", f"CREATE TABLE {SECRET}.{SECRET} ({SECRET} TEXT)",
        "CREATE DATABASE shop", "CREATE TABLE shop.items (name TEXT)",
        f"INSERT INTO shop.items VALUES ('{SECRET}')", f"CREATE USER {SECRET}_{other.name}",
    )
    return other


def test_equal_names_refer_to_different_data(account: Account, neighbour: Account) -> None:
    query = "SELECT * FROM shop.items"
    assert neighbour.execute(query) == [(SECRET,)]
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.items (name TEXT)")
    assert account.execute(query) == []
    account.execute("DROP DATABASE shop")
    with neighbour.connect() as connection:
        assert query_rows(connection, query) == [(SECRET,)]
        assert query_value(connection, "SELECT GET_LOCK('import', 0)") == 1
        assert account.execute("SELECT GET_LOCK('import', 0)") == [(1,)]


@pytest.mark.parametrize("server", ["s0", "s1"])
def test_statements_cannot_name_another_account(
    account: Account, neighbour: Account, server: str
) -> None:
    table = f"{SECRET}.{SECRET}"
    with account.connect(server=server) as connection, neighbour.connect() as other:
        for statement, expected_errors in [
            (f"USE {SECRET}", [1049]),
            (f"SELECT * FROM {table}", [1049, 1146]),
            (f"INSERT INTO {table} VALUES ('x')", [1049, 1146]),
            (f"UPDATE {table} SET {SECRET} = 'x'", [1049, 1146]),
            (f"DELETE FROM {table}", [1049, 1146]),
            (f"TRUNCATE TABLE {table}", [1049, 1146]),
            (f"ALTER TABLE {table} ADD COLUMN extra INT", [1049, 1146]),
            (f"DROP TABLE {table}", [1049, 1051]),
            (f"LOCK TABLES {table} WRITE", [1049, 1146]),
            (f"CREATE TABLE {SECRET}.extra (id INT)", [1049]),
            (f"SHOW TABLES FROM {SECRET}", [1049]),
            (f"GRANT SELECT ON *.* TO {neighbour.name}", [1133, 1396]),
            (f"SET PASSWORD FOR {neighbour.name} = PASSWORD('changed')", [1133, 1396]),
            (f"SHOW CREATE TABLE {table}", [1049, 1146]),
            (f"DROP DATABASE {SECRET}", [1008]),
            (f"SELECT * FROM `../{neighbour.name}/shop`.items", [1049, 1146, 1102]),
            (f"KILL {other.thread_id()}", [1094]),
            (f"KILL QUERY {other.thread_id()}", [1094]),
            (f"CREATE USER {neighbour.name}", [1396]),
            (f"DROP USER {neighbour.name}", [1396]),
            (f"ALTER USER {neighbour.name} IDENTIFIED BY 'changed'", [1396]),
            (f"SHOW GRANTS FOR {neighbour.name}", [1141]),
            ("SET GLOBAL max_connections = 1", [1227]),
            ("SELECT LOAD_FILE('/etc/hostname')", [1235, 1305]),
            ("SELECT 1 INTO OUTFILE 'output'", [1235]),
        ]:
            with pytest.raises(pymysql.Error) as failure:
                query_rows(connection, statement)
            assert failure.value.args[0] in expected_errors, statement
        assert query_rows(other, f"SELECT * FROM {table}") == []
    neighbour.connect(server=server).close()
    with pytest.raises(pymysql.Error, match="1049"):
        account.connect(SECRET, server)
    with pytest.raises(pymysql.Error, match="1045"):
        open_connection(connection.port, neighbour.name, account.password)


def read_all_listings(account: Account) -> str:
    with account.connect() as connection:
        tables = query_rows(connection, "SHOW TABLES FROM information_schema")
        statements = ["SHOW DATABASES", "SHOW FULL PROCESSLIST", "SHOW GRANTS", "SHOW VARIABLES"]
        statements += [f"SELECT * FROM information_schema.{name}" for (name,) in tables]
        return repr([query_rows(connection, statement) for statement in statements])


def test_listings_show_only_the_own_account(account: Account, neighbour: Account) -> None:
    with neighbour.connect(SECRET, "s1") as other:
        own_listings, other_listings = read_all_listings(account), read_all_listings(neighbour)
        for private_text in [SECRET, f"'{neighbour.name}'", f"({other.thread_id()},"]:
            assert private_text in other_listings
            assert private_text not in own_listings


def test_further_login_is_limited_to_its_grants(account: Account) -> None:
    login = f"{account.name}_reader"
    account.execute(
        "CREATE DATABASE shop", "CREATE TABLE shop.items (id INT)", "CREATE DATABASE ledger",
        f"CREATE USER {login} IDENTIFIED BY 'reader-password'",
        f"GRANT SELECT ON shop.* TO {login}",
    )
    port = account.cluster.get_server("s2").sql_port
    with account.connect() as main, open_connection(port, login, "reader-password") as reader:
        account.move_to("s1")
        assert query_rows(reader, "SELECT * FROM shop.items") == []
        assert [row[1] for row in query_rows(reader, "SHOW PROCESSLIST")] == [login]
        query_rows(main, "DO 1")
        for statement, expected_error in [
            ("DELETE FROM shop.items", 1142), ("USE ledger", 1044), ("CREATE USER another", 1227),
            (f"KILL {main.thread_id()}", 1095),
        ]:
            with pytest.raises(pymysql.Error, match=str(expected_error)):
                query_rows(reader, statement)


def test_dropped_login_can_pass_to_another_account(account: Account, neighbour: Account) -> None:
    login = f"shared_{account.name}"
    port = account.cluster.get_server("s2").sql_port
    for owner, password in [(neighbour, "first"), (account, "second")]:
        owner.execute(f"CREATE USER {login} IDENTIFIED BY '{password}'",
                      f"GRANT SELECT ON *.* TO {login}")
        with open_connection(port, login, password) as connection:
            databases = query_rows(connection, "SHOW DATABASES")
            assert ((SECRET,) in databases) == (owner is neighbour)
        owner.execute(f"DROP USER {login}")


def test_login_cannot_start_with_another_accounts_name(cluster: Cluster, account: Account) -> None:
    nested = cluster.create_account(f"{account.name}_shop")
    for creator, login, expected_error in [
        (nested, f"{account.name}_blog", 1396), (nested, f"{account.name}_blog_2", 1396),
        (account, f"{nested.name}_app", 1396), (nested, f"{nested.name}_app", None),
        (account, f"{account.name}_blog", None), (nested, f"{account.name}x_blog", None),
    ]:
        with creator.connect() as connection:
            assert get_error_number(connection, f"CREATE USER {login}") == expected_error, login
    with pytest.raises(pymysql.Error, match="1396"):
        nested.execute(f"GRANT SELECT ON *.* TO {account.name}_other IDENTIFIED BY 'x'")


def test_account_create_names_the_holder_of_a_taken_name(account: Account) -> None:
    account.execute(f"CREATE USER taken_{account.name}")
    result = account.cluster.run("account", "create", f"taken_{account.name}", check=False)
    assert result.returncode == 1 and f"holder_account={account.name}" in result.stderr


def test_names_that_look_like_paths_stay_text(account: Account) -> None:
    names = ["../escaped", "/tmp/escaped", "escaped\n\x1b[2J", "escaped%s{}"]
    for name in names:
        account.execute(
            f"CREATE DATABASE `{name}`", f"CREATE TABLE `{name}`.`{name}` (id INT)",
            f"INSERT INTO `{name}`.`{name}` VALUES (1)",
        )
    account.move_to("s1")
    for name in names:
        assert account.execute(f"SELECT * FROM `{name}`", database=name) == [(1,)]
    assert {database["name"] for database in account.get_status()["databases"]} >= set(names)
    assert "\x1b" not in account.cluster.run("account", "show", account.name).stdout
    assert list(account.cluster.directory.parent.rglob("*escaped*")) == []


def test_login_and_account_names_that_look_like_paths(cluster: Cluster, account: Account) -> None:
    login = f"../{account.name}/escaped"
    account.execute(f"CREATE USER '{login}' IDENTIFIED BY 'x'")
    with open_connection(cluster.get_server("s1").sql_port, login, "x") as connection:
        assert query_value(connection, "SELECT CURRENT_USER()") == f"{login}@%"
    for name in ["../escaped", f"../accounts/{account.name}", f"{account.name}/../{account.name}"]:
        for arguments in [
            ["account", "create", name], ["account", "drop", name], ["move", name, "--to", "s1"],
            ["move", account.name, "--to", name], ["restore", name, "--from-account", account.name],
        ]:
            assert cluster.run(*arguments, check=False).returncode == 1, arguments
        with pytest.raises(pymysql.Error, match="1045"):
            open_connection(cluster.get_server("s1").sql_port, name, account.password)
    assert account.get_owner() == "s0"
    assert list(cluster.directory.parent.rglob("*escaped*")) == []


def test_no_password_reaches_a_gateways_log_or_a_data_file(
    make_cluster: Callable[..., Cluster]
) -> None:
    """The data files include the WAL, the change logs and etcd's database."""
    cluster = make_cluster(server_count=2, gateway_count=1, settings={
        "log.level": "debug", "sql.slow_query_threshold": "1us",
    })
    password = "distinctive_password"
    account = cluster.create_account(server="s0", password=password)
    with account.connect(server="g0") as connection:
        for statement, expected_error in [
            (f"CREATE USER extra IDENTIFIED BY '{password}'", None),
            (f'ALTER USER extra IDENTIFIED BY "{password}"', None),
            (f"SET PASSWORD FOR extra = PASSWORD('{password}')", None),
            (f"GRANT SELECT ON *.* TO extra IDENTIFIED BY '{password}'", None),
            (f"/*!50000 ALTER USER extra IDENTIFIED BY '{password}' */", None),
            (f"EXECUTE IMMEDIATE 'ALTER USER extra IDENTIFIED BY ''{password}'''", None),
            (f"CREATE USER extra IDENTIFIED BY '{password}'", 1396),
            (f"CREATE USER other IDENTIFIED BY '{password}", 1064),
            (f"CREATE USER other IDENTIFIED BY {password}", 1064),
        ]:
            assert get_error_number(connection, statement) == expected_error, statement
        account.move_to("s1")
    cluster.stop()
    assert "CREATE USER extra" in cluster.get_server("s0").read_log()
    paths = [path for path in cluster.directory.rglob("*") if path.is_file()]
    assert [path for path in paths if password.encode() in path.read_bytes()] == []


def test_no_password_reaches_a_log(cluster: Cluster) -> None:
    password = "a-distinctive-password"
    account = cluster.create_account(server="s0", password=password)
    login = f"{account.name}_second"
    account.execute(
        f"CREATE USER {login} IDENTIFIED BY '{password}'",
        f"ALTER USER {login} IDENTIFIED BY '{password}'",
        f"SELECT SLEEP(1.1), '{password}' /* {password} */",
    )
    with pytest.raises(pymysql.Error, match="1045"):
        open_connection(cluster.get_server("s1").sql_port, login, password + "-wrong")
    assert "SELECT SLEEP(?), ?" in cluster.get_server("s0").read_log()
    for member in [*cluster.servers, *cluster.etcd_members]:
        assert password not in member.read_log()
