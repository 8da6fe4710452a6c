"""A small account whose owner the tests of session recovery replace."""

from pymysql.constants import CLIENT

from harness.cluster import Account, Cluster, Server
from harness.polling import wait_until
from harness.sql import Connection, query_rows, read_replies

ROLLED_BACK = 1213
CONNECTION_ERRORS = (2006, 2013)


def create_shop(cluster: Cluster) -> Account:
    account = cluster.create_account(server="s0")
    account.execute(
        "CREATE DATABASE shop", "USE shop",
        "CREATE TABLE stock (id INT PRIMARY KEY, amount INT)",
        "INSERT INTO stock VALUES " + ", ".join(f"({index}, 0)" for index in range(20)),
        "CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, note VARCHAR(200))",
    )
    if len(cluster.servers) > 1:
        wait_for_standby(account)
    return account


def wait_for_standby(account: Account) -> None:
    wait_until(lambda: account.get_status()["standby"], "the account has a standby")


def wait_for_statement(account: Account, text: str) -> None:
    with account.connect() as connection:
        wait_until(
            lambda: text in str(query_rows(connection, "SHOW FULL PROCESSLIST")), f"{text} runs")


def kill_owner(account: Account) -> Server:
    owner = account.cluster.get_server(account.get_owner())
    owner.kill()
    wait_until(lambda: account.get_owner() != owner.name, "the standby has taken over")
    return owner


def open_session(account: Account, *statements: str, member: str = "g0") -> Connection:
    connection = account.connect("shop", member, client_flag=CLIENT.MULTI_STATEMENTS)
    for statement in statements:
        read_replies(connection, statement)
    return connection


def fail_over_behind_gateway(account: Account, *statements: str) -> None:
    """Commits `statements` on the new owner before the gateway can replay anything."""
    gateway = account.cluster.gateways[0]
    gateway.pause()
    kill_owner(account)
    account.execute(*statements, database="shop")
    gateway.resume()
