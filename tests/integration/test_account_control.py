"""account suspend, resume, sessions, kill and password."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable

import pymysql
import pytest

from harness import Account, Cluster, query_rows, wait_until
from harness.sql import get_error_number, open_connection, query_value

CONNECTION_LOST = (2006, 2013)
ACCESS_DENIED = 1045
ACCOUNT_LOCKED = 4151


def get_login_error(account: Account) -> int:
    with pytest.raises(pymysql.MySQLError) as error:
        account.connect()
    return error.value.args[0]


def list_sessions(account: Account) -> list[Any]:
    return account.cluster.run_json("account", "sessions", account.name)["sessions"]


def test_suspension_survives_a_move_and_a_failover(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster()
    account, neighbour = (cluster.create_account(server="s0") for _ in range(2))
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
    connections = [account.connect("shop", server) for server in ("s0", "s1")]
    for index, connection in enumerate(connections):
        query_rows(connection, "BEGIN")
        query_rows(connection, f"INSERT INTO orders VALUES ({index})")
    with neighbour.connect() as unaffected:
        assert cluster.run_json("account", "suspend", account.name)["killed_count"] == 2
        assert query_value(unaffected, "SELECT 1") == 1
    for connection in connections:
        assert get_error_number(connection, "COMMIT") in CONNECTION_LOST
    assert get_login_error(account) == ACCOUNT_LOCKED

    account.move_to("s2")
    assert get_login_error(account) == ACCOUNT_LOCKED
    wait_until(lambda: account.get_status()["standby"])
    cluster.get_server("s2").kill()
    assert account.get_status()["state"] == "suspended"
    assert get_login_error(account) == ACCOUNT_LOCKED

    for _ in range(2):
        cluster.run("account", "resume", account.name)
    assert account.get_status()["state"] == "active"
    assert not account.execute("SELECT * FROM shop.orders")


@pytest.mark.parametrize("command", ["suspend", "kill"])
def test_sessions_that_were_idle_during_a_move_are_closed(account: Account, command: str) -> None:
    connections = [account.connect(server=server) for server in ("s0", "s1", "s2")]
    account.move_to("s1")
    if command == "kill":
        wait_until(lambda: len(list_sessions(account)) == len(connections))
    account.cluster.run("account", command, account.name)
    for connection in connections:
        assert get_error_number(connection, "SELECT 1") in CONNECTION_LOST


def test_sessions_are_listed_without_literals_and_killed(account: Account) -> None:
    cluster = account.cluster
    idle, running = account.connect(), account.connect(server="s1")
    running_id = query_value(running, "SELECT CONNECTION_ID()")
    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(get_error_number, running, "SELECT SLEEP(60), 'secret'")
        wait_until(lambda: any("SLEEP" in entry["statement"] for entry in list_sessions(account)))
        sessions = {entry["state"]: entry for entry in list_sessions(account)}
        assert sessions["running"]["statement"] == "SELECT SLEEP(?), ?"
        assert (sessions["running"]["id"], sessions["idle"]["login"]) == (running_id, account.name)
        cluster.run("account", "kill", account.name, running_id, "--query")
        assert outcome.result(timeout=30) not in CONNECTION_LOST

    result = cluster.run("account", "kill", cluster.create_account(server="s0").name, running_id,
                         check=False)
    assert result.returncode == 1 and "no such session" in result.stderr
    assert cluster.run("account", "kill", account.name, "", check=False).returncode == 2
    cluster.run("account", "kill", account.name, running_id)
    assert get_error_number(running, "SELECT 1") in CONNECTION_LOST
    assert query_value(idle, "SELECT 1") == 1


def test_password_is_replaced_and_not_logged(account: Account) -> None:
    cluster, login = account.cluster, f"{account.name}_web"
    account.execute(f"CREATE USER {login} IDENTIFIED BY 'old' PASSWORD EXPIRE")
    generated = cluster.run_json("account", "password", account.name, stdin="")["password"]
    assert get_login_error(account) == ACCESS_DENIED
    Account(cluster, account.name, generated).connect().close()
    cluster.run("account", "password", account.name, "--login", login, stdin="new-secret\r\n")
    open_connection(cluster.servers[1].sql_port, login, "new-secret", None).close()
    for server in cluster.servers:
        assert generated not in server.read_log() and "new-secret" not in server.read_log()

    for arguments, message in [
        (["--password", ""], "is empty"),
        (["--login", cluster.create_account().name, "--password", "x"], "no such login"),
    ]:
        result = cluster.run("account", "password", account.name, *arguments, check=False)
        assert result.returncode == 1 and message in result.stderr
