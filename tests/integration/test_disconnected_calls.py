"""A call runs to its end although its client disconnects after the first result set."""

import pytest
from pymysql.constants import CLIENT, COMMAND

from harness import Account, query_rows, query_value, wait_until
from harness.shop import create_shop, open_session


@pytest.fixture
def shop(make_cluster):
    return create_shop(make_cluster(gateway_count=1))


def start_and_disconnect(shop: Account, member: str, body: str) -> int:
    """Returns the connection's id. The body runs once the lock `gate` is free."""
    shop.execute(f"""CREATE PROCEDURE shop.work() BEGIN
        START TRANSACTION; SELECT CONNECTION_ID(); DO GET_LOCK('gate', 600); {body} END""")
    with open_session(shop, member=member) as connection:
        cursor = connection.cursor()
        cursor.execute("CALL work()")
        return cursor.fetchone()[0]


def is_listed(shop: Account, connection_id: int) -> bool:
    return connection_id in [row[0] for row in shop.execute("SHOW PROCESSLIST")]


@pytest.mark.parametrize("member", ["s0", "g0"])
@pytest.mark.parametrize("moves", [False, True])
def test_call_commits_after_its_client_has_closed(shop, member, moves):
    shop.execute("CREATE TABLE shop.steps (n INT)")
    with open_session(shop, "DO GET_LOCK('gate', 0)") as holder:
        connection_id = start_and_disconnect(
            shop, member, "SELECT 1; DO SLEEP(0.1); SELECT 2; INSERT steps VALUES (1); COMMIT;")
        query_rows(holder, "DO SLEEP(2.5)")  # A waiting statement's client is checked each second.
        if moves:
            shop.move_to("s2")
    wait_until(lambda: not is_listed(shop, connection_id))
    assert shop.execute("SELECT n FROM shop.steps") == [(1,)]


@pytest.mark.parametrize("member", ["s0", "g0"])
def test_call_without_a_client_can_be_killed(shop, member):
    connection_id = start_and_disconnect(shop, member, "LOOP DO SLEEP(0.01); END LOOP;")
    with open_session(shop) as connection:
        wait_until(lambda: query_value(connection, "SELECT IS_USED_LOCK('gate')"))
        query_rows(connection, f"KILL {connection_id}")
        assert query_value(connection, "SELECT GET_LOCK('gate', 60)") == 1


@pytest.mark.parametrize("body", ["SELECT REPEAT('x', 9999);", "SELECT 1; DO SLEEP(0.2);"])
def test_endless_results_without_a_client_end_the_call(shop, body):
    connection_id = start_and_disconnect(shop, "g0", f"LOOP {body} END LOOP;")
    wait_until(lambda: not is_listed(shop, connection_id))


@pytest.mark.parametrize("member", ["s0", "g0"])
def test_statements_after_a_call_run_after_their_client_has_closed(shop, member):
    shop.execute("CREATE TABLE shop.steps (n INT)",
                 "CREATE PROCEDURE shop.work() BEGIN SELECT 1; DELETE FROM steps; END")
    with shop.connect("shop", server=member, client_flag=CLIENT.MULTI_STATEMENTS) as connection:
        connection_id = query_value(connection, "SELECT CONNECTION_ID()")
        cursor = connection.cursor()
        cursor.execute("CALL work(); BEGIN; INSERT steps VALUES (1); DO SLEEP(1.5); COMMIT")
    wait_until(lambda: not is_listed(shop, connection_id))
    assert shop.execute("SELECT n FROM shop.steps") == [(1,)]


@pytest.mark.parametrize("member", ["s0", "g0"])
def test_call_without_a_result_ends_with_its_client(shop, member):
    shop.execute("CREATE TABLE shop.steps (n INT)", """CREATE PROCEDURE shop.work() BEGIN
        INSERT steps VALUES (1); DO GET_LOCK('gate', 600); END""")
    with open_session(shop, "DO GET_LOCK('gate', 0)"):
        with open_session(shop, member=member) as connection:
            connection_id = query_value(connection, "SELECT CONNECTION_ID()")
            connection._execute_command(COMMAND.COM_QUERY, "CALL work()")
            wait_until(lambda: shop.execute("SELECT n FROM shop.steps"))
        wait_until(lambda: not is_listed(shop, connection_id))


@pytest.mark.parametrize("member", ["s0", "g0"])
def test_long_script_finishes_after_its_client_has_closed(shop, member):
    """The replies fill several buffers, and the sleep exceeds the limit on discarded writes."""
    statements = "DO 0;" * 15000
    with shop.connect("shop", server=member, client_flag=CLIENT.MULTI_STATEMENTS) as connection:
        connection_id = query_value(connection, "SELECT CONNECTION_ID()")
        connection.query(f"BEGIN; {statements} DO SLEEP(2.5); {statements}"
                         " INSERT orders VALUES (); COMMIT")
    wait_until(lambda: not is_listed(shop, connection_id))
    assert shop.execute("SELECT COUNT(*) FROM shop.orders") == [(1,)]


@pytest.mark.parametrize("member", ["s0", "g0"])
def test_script_with_calls_finishes_after_its_client_has_closed(shop, member):
    """Each call flushes its result, and the sleeps exceed the limit on discarded writes."""
    shop.execute("CREATE PROCEDURE shop.report() SELECT 'ok'")
    with shop.connect("shop", server=member, client_flag=CLIENT.MULTI_STATEMENTS) as connection:
        connection_id = query_value(connection, "SELECT CONNECTION_ID()")
        connection.query("CALL report(); DO SLEEP(0.5); INSERT orders VALUES ();" * 8)
    wait_until(lambda: not is_listed(shop, connection_id))
    assert shop.execute("SELECT COUNT(*) FROM shop.orders") == [(8,)]
