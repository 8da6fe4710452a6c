"""Privileges, limits, clients and history of stored programs. tests/differential has their SQL."""

from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

import pytest
from pymysql.constants import CLIENT

from harness import query_rows, query_value, wait_until
from harness.raw_client import RawClient, get_error_code
from harness.sql import get_error_number, open_connection

ENDLESS_STATEMENTS = [
    "CALL spin()", "SELECT spin()", "INSERT INTO t VALUES (1)", "CALL spin_with_statements()"]
IGNORE_ERRORS = "DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END"


@pytest.fixture
def connection(account):
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.t (n INT)")
    with account.connect("shop") as connection:
        yield connection


def execute_all(connection, *statements):
    for statement in statements:
        query_rows(connection, statement)


def create_login(account, suffix, privileges):
    name = f"{account.name}_{suffix}"
    account.execute(
        f"CREATE USER {name} IDENTIFIED BY 'secret'", f"GRANT {privileges} ON shop.* TO {name}")
    return name, open_connection(account.cluster.servers[1].sql_port, name, "secret", "shop")


def create_endless_programs(connection):
    execute_all(
        connection,
        f"CREATE PROCEDURE spin() BEGIN {IGNORE_ERRORS}; LOOP BEGIN END; END LOOP; END",
        f"CREATE PROCEDURE spin_with_statements() BEGIN {IGNORE_ERRORS};"
        " LOOP DROP TEMPORARY TABLE IF EXISTS missing; DELETE FROM missing; END LOOP; END",
        "CREATE FUNCTION spin() RETURNS INT BEGIN CALL spin_with_statements(); RETURN 1; END",
        "CREATE TRIGGER spin AFTER INSERT ON t FOR EACH ROW CALL spin()")


def test_program_has_its_definers_or_its_invokers_privileges(account, connection):
    execute_all(
        connection, "CREATE PROCEDURE as_definer() INSERT INTO t VALUES (1)",
        "CREATE PROCEDURE as_invoker() SQL SECURITY INVOKER INSERT INTO t VALUES (1)",
        "CREATE PROCEDURE nested() CALL as_invoker()",
        "CREATE FUNCTION get_user() RETURNS TEXT RETURN CURRENT_USER()",
        "CREATE VIEW users AS SELECT get_user() AS name")
    _, executor = create_login(account, "executor", "EXECUTE")
    _, reader = create_login(account, "reader", "SELECT")
    assert [get_error_number(executor, statement) for statement in (
        "CALL as_definer()", "CALL as_invoker()", "CALL nested()", "INSERT INTO t VALUES (1)",
        "DROP PROCEDURE nested", "ALTER PROCEDURE as_invoker SQL SECURITY DEFINER",
        "CREATE PROCEDURE p() DO 1", "CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW DO 1",
        "CREATE EVENT e ON SCHEDULE EVERY 1 DAY DO DO 1",
    )] == [None, 1142, None, 1142, 1370, 1370, 1044, 1142, 1044]
    assert query_value(executor, "SELECT get_user()") == f"{account.name}@%"
    assert query_rows(executor, "SHOW CREATE PROCEDURE nested")[0][2] is None
    assert [get_error_number(reader, statement) for statement in (
        "CALL as_definer()", "SELECT get_user()", "SELECT * FROM users",
        "SHOW CREATE PROCEDURE nested")] == [1370, 1370, None, 1305]
    assert query_rows(reader, "SHOW PROCEDURE STATUS") == []


@pytest.mark.parametrize("privilege, can_see_tables", [
    ("EXECUTE", False), ("EVENT", False), ("CREATE ROUTINE", False), ("INSERT", True)])
def test_only_a_table_privilege_shows_tables(account, connection, privilege, can_see_tables):
    _, restricted = create_login(account, "restricted", privilege)
    for statement in ("SHOW CREATE TABLE t", "SHOW COLUMNS FROM t", "SHOW INDEX FROM t"):
        assert get_error_number(restricted, statement) == (None if can_see_tables else 1142)
    for statement in (
        "SHOW TABLES", "SELECT 1 FROM information_schema.tables WHERE table_schema = 'shop'",
        "SELECT 1 FROM information_schema.columns WHERE table_schema = 'shop' AND table_name = 't'",
    ):
        assert bool(query_rows(restricted, statement)) == can_see_tables


def test_view_definition_needs_select_too(account, connection):
    query_rows(connection, "CREATE VIEW v AS SELECT n FROM t")
    _, restricted = create_login(account, "restricted", "SHOW VIEW")
    assert get_error_number(restricted, "SHOW CREATE VIEW v") == 1142


@pytest.mark.parametrize("privileges, expected", [("SELECT", 1345), ("SELECT, SHOW VIEW", None)])
def test_explain_of_a_view_needs_show_view(account, connection, privileges, expected):
    query_rows(connection, "CREATE VIEW v AS SELECT n FROM t")
    _, restricted = create_login(account, "restricted", privileges)
    assert get_error_number(restricted, "EXPLAIN SELECT * FROM t") is None
    assert get_error_number(restricted, "EXPLAIN SELECT * FROM v") == expected


def test_explain_of_a_view_needs_select_on_its_tables(account, connection):
    account.execute("CREATE DATABASE private", "CREATE TABLE private.t (n INT)",
                    "CREATE VIEW shop.v AS SELECT n FROM private.t")
    _, restricted = create_login(account, "restricted", "SELECT, SHOW VIEW")
    assert get_error_number(restricted, "SELECT * FROM v") is None
    assert get_error_number(restricted, "EXPLAIN SELECT * FROM v") == 1345


@pytest.mark.parametrize("statement", ["CALL p()", "SELECT f()", "BEGIN NOT ATOMIC {} END"])
def test_type_of_needs_a_readable_base_table(account, connection, statement):
    declaration = "DECLARE v TYPE OF t.n;"
    statement = statement.format(declaration)
    name, author = create_login(account, "author", "CREATE ROUTINE, EXECUTE")
    execute_all(author, f"CREATE PROCEDURE p() BEGIN {declaration} END",
                f"CREATE FUNCTION f() RETURNS INT BEGIN {declaration} RETURN 1; END")
    assert get_error_number(author, statement) == 1142
    query_rows(connection, f"GRANT SELECT ON shop.* TO {name}")
    assert get_error_number(connection, statement) is None
    query_rows(connection, "CREATE TEMPORARY TABLE t (n TEXT)")
    assert get_error_number(connection, statement) == 1235


def test_stored_function_hides_a_builtin_except_in_existing_definitions(connection):
    query = "SELECT any_value(n) FROM t"
    execute_all(connection, "INSERT INTO t VALUES (1)", f"CREATE VIEW v AS {query}",
                "CREATE FUNCTION f() RETURNS INT RETURN any_value(1)",
                "CREATE TABLE g (n INT, copy INT AS (any_value(n)))", "INSERT INTO g (n) VALUE (1)")
    queries = [query, "SELECT f()", "SELECT * FROM v", "SELECT copy FROM g"]
    for change, expected in [
        ("DO 0", [1, 1, 1, 1]),
        ("CREATE FUNCTION any_value(n INT) RETURNS INT RETURN -n", [-1, -1, 1, 1]),
        ("DROP FUNCTION any_value", [1, 1, 1, 1]),
    ]:
        query_rows(connection, change)
        assert [query_value(connection, query) for query in queries] == expected


def test_login_cannot_gain_privileges_through_a_definer(account, connection):
    name, author = create_login(account, "author", "CREATE ROUTINE, TRIGGER")
    execute_all(
        author, f"CREATE DEFINER = {account.name} PROCEDURE p() DELETE FROM t",
        "CREATE DEFINER = root@localhost TRIGGER g BEFORE INSERT ON t FOR EACH ROW"
        " SET @count = (SELECT COUNT(*) FROM t)")
    statements = ["CALL p()", "INSERT INTO t VALUES (1)"]
    assert get_error_number(author, "CALL p()") == 1142
    assert [get_error_number(connection, statement) for statement in statements] == [1142, 1142]
    query_rows(connection, f"DROP USER {name}")
    assert [get_error_number(connection, statement) for statement in statements] == [1449, 1449]


@pytest.mark.parametrize("body, required", [
    ("SET @n = OLD.n", {"SELECT"}), ("IF NEW.n THEN DO 1; END IF", {"SELECT"}),
    ("SET NEW.n = 7", {"UPDATE"}), ("SET NEW.n = NEW.n + 1", {"SELECT", "UPDATE"}),
    ("CALL assign(NEW.n)", {"SELECT", "UPDATE"}), ("DO 1", set()),
])
def test_row_variables_need_the_definers_privileges(account, connection, body, required):
    name, author = create_login(account, "author", "EXECUTE, TRIGGER")
    execute_all(connection, "INSERT INTO t VALUES (1)",
                "CREATE PROCEDURE assign(INOUT n INT) SET n = 7")
    query_rows(author, f"CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW {body}")
    for granted in [{"SELECT", "UPDATE"}, {"SELECT"}, {"UPDATE"}]:
        execute_all(connection, f"REVOKE SELECT, UPDATE ON shop.* FROM {name}",
                    f"GRANT {', '.join(granted)} ON shop.* TO {name}")
        expected = None if required <= granted else 1143
        assert get_error_number(connection, "UPDATE t SET n = 2") == expected


def test_program_sees_and_kills_only_its_definers_connections(account, connection):
    name, author = create_login(account, "author", "CREATE ROUTINE")
    execute_all(
        author, "CREATE PROCEDURE kill_query(n BIGINT) KILL QUERY n",
        "CREATE FUNCTION list_users() RETURNS TEXT"
        " RETURN (SELECT GROUP_CONCAT(DISTINCT user) FROM information_schema.processlist)")
    with account.connect("shop") as other:
        query_rows(other, "DO 1")
        assert query_value(connection, "SELECT list_users()") == name
        assert get_error_number(connection, f"CALL kill_query({other.thread_id()})") == 1095


def test_definer_that_a_dump_lacks_falls_back_to_the_invoker(account, connection):
    query_rows(connection, "CREATE DEFINER = elsewhere@localhost PROCEDURE p() DELETE FROM t")
    _, executor = create_login(account, "executor", "EXECUTE")
    assert [get_error_number(login, "CALL p()") for login in (connection, executor)] == [None, 1142]


@pytest.mark.parametrize("statement", ENDLESS_STATEMENTS)
def test_endless_program_obeys_kill_and_blocks_no_move(account, connection, statement):
    create_endless_programs(connection)
    process = f"information_schema.processlist WHERE id = {connection.thread_id()}"
    with ThreadPoolExecutor() as pool:
        future = pool.submit(get_error_number, connection, statement)
        wait_until(lambda: account.execute(f"SELECT info FROM {process}") == [(statement,)],
                   "the statement runs")
        account.move_to("s1" if account.get_owner() != "s1" else "s2")

        def kill_statement():
            if account.execute(f"SELECT 1 FROM {process}"):
                account.execute(f"KILL QUERY {connection.thread_id()}")
            return future.done()

        wait_until(kill_statement, "the statement has ended")
        assert future.result() == 1317
    assert query_value(connection, "SELECT COUNT(*) FROM t") == 0


def test_programs_obey_the_accounts_limits(account, connection):
    create_endless_programs(connection)
    execute_all(connection, "CREATE FUNCTION f0() RETURNS INT RETURN 1", *(
        f"CREATE FUNCTION f{index + 1}() RETURNS INT RETURN f{index}()" for index in range(300)))
    assert query_value(connection, "SELECT f20()") == 1
    assert get_error_number(connection, "SELECT f300()") == 1436

    account.cluster.run("account", "limits", account.name, "--query-memory", "8MiB")
    assert get_error_number(
        connection, f"BEGIN NOT ATOMIC DECLARE c CURSOR FOR SELECT REPEAT('x', 1 << 20)"
        f" FROM information_schema.collations; {IGNORE_ERRORS}; OPEN c; END") == 1037

    account.cluster.run("account", "limits", account.name, "--statement-time", "300ms")
    assert {get_error_number(connection, statement) for statement in ENDLESS_STATEMENTS} == {1969}


def test_each_statement_of_a_procedure_has_its_own_time(connection):
    execute_all(
        connection,
        "CREATE PROCEDURE p(OUT has_advanced INT) BEGIN DECLARE start DATETIME(6) DEFAULT NOW(6);"
        " DO SLEEP(0.01); SET has_advanced = NOW(6) > start; END",
        "CREATE FUNCTION f() RETURNS INT BEGIN CALL p(@in_function); RETURN 0; END",
        "CALL p(@in_call)", "DO f()")
    assert query_rows(connection, "SELECT @in_call, @in_function") == [(1, 0)]


def test_client_without_multiple_results_gets_an_error(account, connection):
    query_rows(connection, "CREATE PROCEDURE p() SELECT 1")
    with RawClient(account.cluster.servers[0].sql_port) as client:
        client.capabilities &= ~CLIENT.MULTI_RESULTS
        client.log_in(account.name, account.password, "shop")
        assert get_error_code(client.run_command(b"\3CALL p()")) == 1312


def test_prepared_call_that_asks_for_a_cursor_gets_its_results_at_once(account, connection):
    query_rows(connection, "CREATE PROCEDURE p() BEGIN SELECT 'first'; SELECT 'second'; END")
    with RawClient(account.cluster.servers[0].sql_port) as client:
        client.log_in(account.name, account.password, "shop")
        statement_id = client.run_command(b"\x16CALL p()")[1:5]
        client.send_command(b"\x17" + statement_id + b"\1\1\0\0\0")
        for expected in (b"first", b"second"):
            client.read_until_eof()
            assert client.read_packet().endswith(expected) and client.read_packet()[0] == 0xFE
        assert client.read_packet()[0] == 0


def test_change_log_has_row_effects_and_restore_runs_no_trigger(account, connection):
    def read_state():
        return [query_rows(connection, statement) for statement in (
            "SELECT * FROM copies", "SHOW TRIGGERS", "SHOW FUNCTION STATUS", "SHOW EVENTS",
            "SHOW CREATE TRIGGER g")]

    execute_all(
        connection, "CREATE TABLE copies (n INT)",
        "CREATE FUNCTION twice(n INT) RETURNS INT RETURN 2 * n",
        "CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW INSERT INTO copies VALUES (twice(NEW.n))",
        "CREATE EVENT e ON SCHEDULE AT '2037-01-01' DO DO 1", "INSERT INTO t VALUES (4)")
    changes = account.read_change_log("shop")[-1]["changes"]
    assert sorted((change["table"], int(change["after"]["n"])) for change in changes) == [
        ("copies", 8), ("t", 4)]

    expected, target_time = read_state(), datetime.now(timezone.utc)
    execute_all(
        connection, "DELETE FROM t", "DROP TRIGGER g", "DROP FUNCTION twice", "DROP EVENT e",
        "CREATE TRIGGER g AFTER INSERT ON copies FOR EACH ROW DO 1",
        "CREATE FUNCTION later() RETURNS INT RETURN 1")
    account.cluster.run("restore", account.name, "--in-place", "--to-time", target_time.isoformat())
    assert read_state() == expected
    query_rows(connection, "INSERT INTO t VALUES (5)")
    assert query_rows(connection, "SELECT * FROM copies") == [(8,), (10,)]
    account.verify()


def test_failed_fetch_skips_no_row(connection):
    query_rows(
        connection,
        "BEGIN NOT ATOMIC DECLARE n TINYINT; DECLARE c CURSOR FOR SELECT 200 UNION SELECT 2;"
        " DECLARE CONTINUE HANDLER FOR 1264 FETCH c INTO n;"
        " OPEN c; FETCH c INTO n; SET @n = n; END")
    assert query_value(connection, "SELECT @n") == 2


def wait_for_statement(account, connection):
    """Returns once the connection's statement has run, or waited, for a second."""
    wait_until(lambda: account.execute(
        "SELECT 1 FROM information_schema.processlist"
        f" WHERE id = {connection.thread_id()} AND info IS NOT NULL AND time >= 1"), "it waits")


def test_first_statement_gives_way_to_a_change_of_its_triggers_table(account, connection):
    execute_all(
        connection, "CREATE TABLE a (n INT)", "CREATE TABLE z (n INT)",
        "CREATE TRIGGER g AFTER INSERT ON z FOR EACH ROW INSERT INTO a VALUES (NEW.n)")
    reader, renamer = account.connect("shop"), account.connect("shop")
    execute_all(reader, "BEGIN", "SELECT * FROM t")
    with ThreadPoolExecutor() as pool:
        # It locks a, and waits for t before it asks for z.
        rename = pool.submit(
            query_rows, renamer, "RENAME TABLE a TO b, t TO a, z TO y, y TO z, b TO t")
        wait_for_statement(account, renamer)
        insert = pool.submit(execute_all, connection, "BEGIN", "INSERT INTO z VALUES (1)", "COMMIT")
        wait_for_statement(account, connection)
        reader.commit()
        rename.result(), insert.result()
    assert query_rows(connection, "SELECT * FROM a") == [(1,)]


@pytest.mark.parametrize("isolation", ["REPEATABLE READ", "READ COMMITTED"])
def test_trigger_reads_the_commit_that_its_statement_has_waited_for(account, connection, isolation):
    execute_all(
        connection, "CREATE TABLE rates (n INT) SELECT 1 AS n", "INSERT INTO t VALUES (0), (0)",
        "CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW SET NEW.n = (SELECT n FROM rates)",
        f"SET SESSION TRANSACTION ISOLATION LEVEL {isolation}", "BEGIN", "SELECT * FROM rates")
    other = account.connect("shop")
    execute_all(other, "BEGIN", "UPDATE rates SET n = 2")
    with ThreadPoolExecutor() as pool:
        update = pool.submit(query_rows, connection, "UPDATE t SET n = 5")
        wait_for_statement(account, connection)
        other.commit()
        update.result()
    assert query_rows(connection, "SELECT * FROM t") == [(2,), (2,)]


def test_only_the_handler_of_a_call_catches_a_lock_timeout(account, connection):
    execute_all(
        connection, "INSERT INTO t VALUES (0)", "SET innodb_lock_wait_timeout = 0",
        f"CREATE PROCEDURE p() BEGIN {IGNORE_ERRORS}; DELETE FROM t; END",
        "CREATE FUNCTION f() RETURNS INT BEGIN CALL p(); RETURN 1; END")
    other = account.connect("shop")
    execute_all(other, "BEGIN", "UPDATE t SET n = 1")
    assert [get_error_number(connection, text) for text in ("CALL p()", "DO f()")] == [None, 1205]


def test_function_cannot_write_in_a_statement_that_commits_around_it(connection):
    query_rows(
        connection, "CREATE FUNCTION f() RETURNS INT BEGIN INSERT t VALUES (1); RETURN 1; END")
    assert {get_error_number(connection, statement) for statement in (
        "SET autocommit = f()", "SET STATEMENT sql_notes = f() FOR DO 1", "KILL f()",
        "CREATE TABLE u SELECT f()", "EXECUTE IMMEDIATE 'DO ?' USING (SELECT f())")} == {1235}
    assert query_rows(connection, "SELECT * FROM t") == []


def test_state_of_a_call_is_bounded(connection):
    assert get_error_number(
        connection, "BEGIN NOT ATOMIC DECLARE a, b LONGTEXT DEFAULT REPEAT('x', 40 << 20);"
        " INSERT INTO t VALUES (1); END") == 1037
    assert query_rows(connection, "SELECT * FROM t") == []


def test_restored_account_has_its_programs(account, connection, tmp_path):
    execute_all(
        connection, "CREATE TABLE copies (n INT)", "CREATE PROCEDURE p(n INT) INSERT t VALUES (n)",
        "CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW INSERT INTO copies VALUES (NEW.n)",
        "CALL p(1)", "CREATE EVENT e ON SCHEDULE EVERY 1 SECOND DO"
        " IF EXISTS (SELECT * FROM t WHERE n = 2) THEN DELETE FROM t; END IF")
    snapshot = tmp_path / "snapshot"
    account.cluster.run("snapshot", "create", account.name, "--output", snapshot)
    name = f"{account.name}_copy"
    account.cluster.run("restore", name, "--snapshot", snapshot)
    with open_connection(
            account.cluster.servers[0].sql_port, name, account.password, "shop") as restored:
        query_rows(restored, "CALL p(2)")
        wait_until(lambda: not query_rows(restored, "SELECT * FROM t"), "the event has run")
        assert query_rows(restored, "SELECT * FROM copies") == [(1,), (2,)]
    account.cluster.run("verify", account.name, "--snapshot", snapshot)
    assert account.read_change_log("shop")[-1]["changes"] == []
    query_rows(connection, "DROP EVENT e")
    account.cluster.run("account", "drop", name, "--purge")
