"""A gateway answers BEGIN and known SETs itself, and nothing but the latency shows that."""

from typing import Any, Callable

import pytest
from pymysql.constants import CLIENT

from harness import Account, Cluster, query_rows, query_value
from harness.shop import create_shop, kill_owner, open_session, wait_for_standby
from harness.sql import Connection, get_error_number

OPENING = [
    "SET NAMES latin1 COLLATE latin1_bin",
    "SET SESSION sql_mode = 'ANSI_QUOTES', wait_timeout = 77",
    "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN",
]
READ_STATE = (
    "SELECT ROW_COUNT(), @@collation_connection, @@sql_mode, @@wait_timeout, @@in_transaction")


@pytest.fixture
def shop(make_cluster: Callable[..., Cluster]) -> Account:
    return create_shop(make_cluster(gateway_count=1))


def count_deferred(shop: Account) -> float:
    return shop.cluster.gateways[0].read_metrics()["tenantdb_statements_deferred_total"]


def describe_reply(connection: Connection, statement: str) -> Any:
    cursor = connection.cursor()
    return cursor.execute(statement), getattr(connection, "server_status"), cursor.fetchall()


@pytest.mark.parametrize("event", ["none", "move", "failover", "failover after a write"])
def test_deferred_statements_take_effect(shop: Account, event: str) -> None:
    with open_session(shop, member="s0") as direct:
        expected = [describe_reply(direct, statement) for statement in [*OPENING, READ_STATE]]
    open_session(shop, *OPENING).close()
    connection = open_session(shop)
    count = count_deferred(shop)
    replies = [describe_reply(connection, statement) for statement in OPENING]
    assert count_deferred(shop) == count + len(OPENING)
    if event == "move":
        shop.move_to("s2")
    elif event == "failover":
        kill_owner(shop)
    assert [*replies, describe_reply(connection, READ_STATE)] == expected

    connection.rollback()
    for statement in [*OPENING[2:], "INSERT INTO orders (note) VALUES ('first')"]:
        query_rows(connection, statement)
    if event == "failover after a write":
        wait_for_standby(shop)
        kill_owner(shop)
    assert query_value(connection, "SELECT COUNT(*) FROM orders") == 1
    with open_session(shop) as other:
        assert query_value(other, "SELECT COUNT(*) FROM orders") == 0
        query_rows(other, "INSERT INTO orders (note) VALUES ('second')")
    assert query_value(connection, "SELECT COUNT(*) FROM orders") == 2  # READ COMMITTED
    connection.rollback()
    assert query_rows(connection, "SELECT note FROM orders") == [("second",)]


def test_statements_with_other_inputs_or_effects_reach_the_owner(shop: Account) -> None:
    scripts = [
        ["SET sql_mode = DEFAULT"], ["SET NAMES DEFAULT"], ["SET GLOBAL wait_timeout = 100"],
        ["SET wait_timeout = (SELECT COUNT(*) FROM stock)"], ["SET @a = 1"],
        ["SET STATEMENT sql_mode = '' FOR SET wait_timeout = 5"],
        ["START TRANSACTION READ ONLY"], ["START TRANSACTION WITH CONSISTENT SNAPSHOT"],
        ["LOCK TABLES stock READ", "BEGIN"], ["BEGIN; DELETE FROM orders", "BEGIN"],
        ["SET tx_read_only = 1 + 0", "BEGIN"],
    ]
    open_session(shop).close()
    count = count_deferred(shop)
    open_session(shop).close()
    count_per_login = count_deferred(shop) - count  # The driver's own SETs.
    shop.execute("SET GLOBAL wait_timeout = 100")
    for script in scripts:
        open_session(shop, *script).close()
        count = count_deferred(shop)
        open_session(shop, *script).close()
        assert count_deferred(shop) == count + count_per_login, script
    for _ in range(2):
        with open_session(shop) as connection:
            assert get_error_number(connection, "SET time_zone = 'Nowhere'") == 1298


def test_result_of_set_depends_on_the_session(shop: Account) -> None:
    for _ in range(2):
        for zone in ["+01:00", "+02:00"]:
            with open_session(shop, f"SET time_zone = '{zone}'", "SET NAMES ascii") as connection:
                assert query_value(connection, "SELECT @@time_zone") == zone
    connection = open_session(shop, "SET time_zone = '+01:00'", "SET NAMES ascii")
    kill_owner(shop)
    assert query_rows(connection, "SELECT @@time_zone, @@character_set_client") == [
        ("+01:00", "ascii")]


@pytest.mark.parametrize("last_statement", ["BEGIN", "SET NAMES utf8mb4"])
def test_query_after_a_deferred_last_statement_runs(shop: Account, last_statement: str) -> None:
    """The query has the same offset in the gateway's buffer as the deferred statement had."""
    shop.execute("CREATE TABLE shop.queries (byte_offset INT)")
    open_session(shop, last_statement).close()
    offsets = range(9, 37, 9)  # Multiples of the size of COM_STMT_CLOSE.
    for offset in offsets:
        connection: Any = shop.connect("shop", server="g0", client_flag=CLIENT.MULTI_STATEMENTS)
        with connection, connection.cursor() as cursor:
            count = count_deferred(shop)
            cursor.execute("DO 1".ljust(offset - 1) + ";" + last_statement)
            assert cursor.nextset() and count_deferred(shop) == count + 1
            commands = [b"\x19\x63\0\0\0"] * (offset // 9)
            commands.append(b"\x03INSERT INTO queries VALUES (%d)" % offset)
            connection._write_bytes(
                b"".join(len(command).to_bytes(4, "little") + command for command in commands))
            connection._next_seq_id = 1
            connection._read_ok_packet()
            connection.commit()
    assert shop.execute("SELECT * FROM shop.queries ORDER BY 1") == list(zip(offsets))
