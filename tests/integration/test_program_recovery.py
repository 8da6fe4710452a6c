"""Calls and events take effect once, and give the same replies, across moves and failovers."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pymysql
import pytest
from pymysql.constants import CLIENT

from harness import query_rows, query_value, wait_until
from harness.background import run_in_background
from harness.reply_proxy import ReplyProxy
from harness.shop import create_shop
from harness.sql import get_error_number, read_replies

TRANSACTION_LOST = 1213
CONNECTION_LOST = 2013
SCHEMA = [
    "CREATE TABLE t (id INT PRIMARY KEY, n INT) SELECT 1 AS id, 0 AS n UNION SELECT 2, 0",
    "CREATE TABLE audit (n INT)",
    "CREATE TRIGGER audits AFTER UPDATE ON t FOR EACH ROW INSERT INTO audit VALUES (NEW.n)",
    "CREATE FUNCTION increment() RETURNS INT"
    " BEGIN UPDATE t SET n = n + 1; RETURN (SELECT SUM(n) FROM t); END",
    """CREATE PROCEDURE work(step_count INT, delay DOUBLE, INOUT total INT) BEGIN
        DECLARE number INT;
        DECLARE padding TEXT;
        DECLARE numbers CURSOR FOR WITH RECURSIVE r (n) AS (
            SELECT 1 UNION SELECT n + 1 FROM r WHERE n < step_count)
            SELECT n, REPEAT('x', 5000) FROM r;
        DECLARE EXIT HANDLER FOR NOT FOUND SELECT total, @fetched, SUM(n) FROM t;
        DECLARE CONTINUE HANDLER FOR 1062
            BEGIN DO increment(), SLEEP(delay); SET total = total + 1000; END;
        OPEN numbers;
        LOOP
            FETCH numbers INTO number, padding;
            SET total = total + increment(), @fetched = COALESCE(@fetched, 0) + LENGTH(padding);
            START TRANSACTION;
            UPDATE t SET n = n + number WHERE id = 1;
            INSERT INTO t VALUES (1, 0);
            IF number % 3 = 0 THEN SELECT * FROM t; END IF;
            IF number % 4 = 0 THEN ROLLBACK; ELSE COMMIT; END IF;
            EXECUTE IMMEDIATE 'UPDATE t SET n = n + ? WHERE id = 2' USING number;
        END LOOP;
    END""",
]
# Each has statements that precede the fault, and a command whose first commit loses its reply. That
# commit changes t.
COMMITTING_COMMANDS = [
    ([], "SELECT increment()"),
    ([], "DO increment()"),
    ([], "SET STATEMENT foreign_key_checks = 0 FOR UPDATE t SET n = n + 1"),
    ([], "SET @v = increment()"),
    ([], "SELECT increment() INTO @v"),
    (["SET @v = 0"], "CALL work(2, 0, @v); SELECT increment()"),
    (["SET @v = 0", "PREPARE p FROM 'CALL work(1, 0, ?)'"], "EXECUTE p USING @v"),
    ([], "FOR i IN 1..20 DO UPDATE t SET n = n + i; END FOR"),
    ([], "BEGIN NOT ATOMIC SELECT increment(); SELECT increment(); END"),
    ([], "IF increment() = 2 THEN SET @v = 'taken'; END IF"),
    ([], "BEGIN NOT ATOMIC DECLARE n INT; DECLARE c CURSOR FOR SELECT increment();"
         " OPEN c; FETCH c INTO n; SET @v = n; END"),
    ([], "BEGIN NOT ATOMIC CREATE INDEX by_n ON t (n); SET @v = 1; DROP INDEX by_n ON t; END"),
]
WAITING_COUNT_QUERY = (
    "SELECT COUNT(*) FROM information_schema.processlist WHERE info IS NOT NULL AND time >= 1")
STATE_QUERY = "SELECT @v, ROW_COUNT(); SELECT * FROM t; SELECT COUNT(*), SUM(n) FROM audit"


def create_account(cluster):
    account = cluster.create_account(server="s0")
    wait_for_standby(account)
    return account


def wait_for_standby(account):
    if len(account.cluster.servers) > 1:
        wait_until(lambda: account.get_status()["standby"], "the account has a standby")


def replace_owner(account):
    """Kills the owner, and restarts it once the standby has taken over."""
    owner = account.cluster.get_server(account.get_owner())
    owner.kill()
    wait_until(lambda: account.get_owner() != owner.name, "the standby has taken over")
    owner.start()
    wait_for_standby(account)


def open_case(account, database, *statements):
    connection = account.connect(None, "g0", client_flag=CLIENT.MULTI_STATEMENTS)
    for statement in [f"CREATE DATABASE {database}", f"USE {database}", *SCHEMA, *statements]:
        read_replies(connection, statement)
    return connection


def run_case(connection, command):
    return read_replies(connection, command) + read_replies(connection, STATE_QUERY)


def keep_injecting(account, fault):
    destinations = itertools.cycle(["s1", "s0"])

    def inject_until(stop_event):
        while not stop_event.wait(0.02):
            account.move_to(next(destinations)) if fault == "move" else replace_owner(account)

    return run_in_background(inject_until)


def read_positions(account):
    return {(database["name"], database["position"])
            for database in account.get_status()["databases"]
            if database["name"].startswith("case")}


@pytest.mark.parametrize("fault", ["failover", "restart"])
def test_program_whose_reply_is_lost_takes_effect_once(make_cluster, fault):
    cluster = make_cluster(
        start=False, server_count=1 if fault == "restart" else 2, gateway_count=1)
    with closing(ReplyProxy(cluster.servers[0])) as proxy, ThreadPoolExecutor(32) as pool:
        cluster.start()
        account = create_account(cluster)
        expected = [run_case(open_case(account, f"control{index}", *statements), command)
                    for index, (statements, command) in enumerate(COMMITTING_COMMANDS)]
        connections = [open_case(account, f"case{index}", *statements)
                       for index, (statements, _) in enumerate(COMMITTING_COMMANDS)]
        first_positions = read_positions(account)
        # A call needs the replies to its earlier requests, so each first waits for a row lock.
        blocker = account.connect(None, "s0", autocommit=False)
        for index in range(len(connections)):
            query_rows(blocker, f"SELECT * FROM case{index}.t FOR UPDATE")
        futures = [pool.submit(run_case, connection, command)
                   for connection, (_, command) in zip(connections, COMMITTING_COMMANDS)]
        try:
            wait_until(lambda: query_value(blocker, WAITING_COUNT_QUERY) == len(connections),
                       "each waits for the lock")
            proxy.drop_replies()
            blocker.rollback()
            wait_until(lambda: not read_positions(account) & first_positions, "each has committed")
            assert not any(future.done() for future in futures)
        finally:
            cluster.servers[0].kill() if fault == "failover" else cluster.servers[0].restart()
            proxy.reset_connections()
        for future, replies, case in zip(futures, expected, COMMITTING_COMMANDS):
            assert future.result() == replies, case


def test_process_list_shows_a_call_between_its_requests(make_cluster):
    account = create_account(make_cluster(server_count=1, gateway_count=1))
    text = "FOR i IN 1..200 DO SELECT i; END FOR"
    caller, observer = account.connect(None, "g0"), account.connect(None, "s0")
    query = f"SELECT HEX(info) FROM information_schema.processlist WHERE id = {caller.thread_id()}"

    def repeat_call(stop_event):
        while not stop_event.is_set():
            read_replies(caller, text)

    with run_in_background(repeat_call):
        wait_until(lambda: query_value(observer, query))
        shown_texts = {query_value(observer, query) for _ in range(10000)}
    assert shown_texts <= {None, text.encode().hex().upper()}


@pytest.mark.parametrize("fault", ["move", "failover"])
def test_long_calls_give_the_same_replies_under_faults(make_cluster, fault):
    account = create_account(make_cluster(server_count=2, gateway_count=1))
    commands = [
        "SET @v = 0; CALL work(150, {delay}, @v)",
        "SET @v = 0, autocommit = 0; CALL work(150, {delay}, @v); COMMIT",
        "FOR i IN 1..30 DO START TRANSACTION; FOR j IN 1..5 DO SELECT increment();"
        " DO SLEEP({delay}); END FOR; COMMIT; END FOR",
        "BEGIN; FOR i IN 1..150 DO DO increment(); DO SLEEP({delay}); COMMIT AND CHAIN; END FOR;"
        " COMMIT",
        "FOR i IN 1..30 DO DO increment(); SELECT n, REPEAT('x', 30000), SLEEP({delay}) FROM t,"
        " (VALUES (1), (2), (3)) AS copies; END FOR",
    ]
    expected = [run_case(open_case(account, f"control{index}"), command.format(delay=0))
                for index, command in enumerate(commands)]
    connections = [open_case(account, f"case{index}") for index in range(len(commands))]
    first_epoch = account.get_status()["epoch"]
    with keep_injecting(account, fault), ThreadPoolExecutor() as pool:
        actual = list(pool.map(
            run_case, connections, [command.format(delay=0.02) for command in commands]))
    assert account.get_status()["epoch"] > first_epoch
    for command, replies, expected_replies in zip(commands, actual, expected):
        assert replies == expected_replies, command
    account.verify()


def test_call_that_has_committed_and_cannot_continue_gets_no_reply(make_cluster):
    account = create_account(make_cluster(server_count=2, gateway_count=1))
    connection = open_case(account, "shop")
    with ThreadPoolExecutor() as pool:
        future = pool.submit(
            read_replies, connection,
            "BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR SQLEXCEPTION DO increment();"
            " CREATE TEMPORARY TABLE large SELECT REPEAT('x', 100000) AS body;"
            " DO increment(); DO SLEEP(60); DO increment(); END")
        wait_until(lambda: account.execute("SELECT n FROM shop.t") == [(1,), (1,)], "it commits")
        replace_owner(account)
        with pytest.raises(pymysql.OperationalError) as error:
            future.result()
    assert error.value.args[0] == CONNECTION_LOST
    assert account.execute("SELECT n FROM shop.t") == [(1,), (1,)]


@pytest.mark.parametrize("fault", ["move", "failover"])
def test_each_time_of_an_event_takes_effect_once(make_cluster, fault):
    account = create_account(make_cluster(server_count=2, gateway_count=1))
    control = open_case(account, "control", *["SET @v = 0; CALL work(20, 0, @v)"] * 4)
    connection = open_case(
        account, "shop", "CREATE TABLE runs (total INT)",
        "CREATE EVENT e ON SCHEDULE EVERY 1 SECOND ENDS NOW() + INTERVAL 3 SECOND DO BEGIN"
        " DECLARE total INT DEFAULT 0; CALL work(20, 0.03, total); INSERT INTO runs VALUES (total);"
        " END")
    with keep_injecting(account, fault):
        wait_until(lambda: query_value(connection, "SELECT COUNT(*) FROM runs") >= 4,
                   "the event has run four times", timeout=60)
    assert query_rows(connection, "SHOW EVENTS") == []
    assert query_rows(connection, "SELECT COUNT(*), MAX(total) FROM runs") == [
        (4, query_value(control, "SELECT @v"))]
    assert read_replies(connection, STATE_QUERY)[1:] == read_replies(control, STATE_QUERY)[1:]
    account.verify()


@pytest.mark.parametrize("fault", ["none", "restart", "failover"])
def test_event_opens_a_closed_account(make_cluster, fault):
    cluster = make_cluster(server_count=1 if fault == "restart" else 2,
                           settings={"storage.idle_timeout": "200ms"})
    account = create_account(cluster)
    create_account(cluster).execute("CREATE DATABASE without_events")
    account.execute(
        "CREATE DATABASE shop", "CREATE TABLE shop.runs (time DOUBLE)",
        "CREATE EVENT shop.e ON SCHEDULE EVERY 6 SECOND STARTS NOW() + INTERVAL 6 SECOND"
        " DO INSERT INTO runs VALUES (UNIX_TIMESTAMP(NOW(6)))")
    wait_until(lambda: not any(server.read_metrics()["tenantdb_copies_open"]
                               for server in cluster.servers), "the copies have closed")
    server = cluster.servers[-1 if fault == "failover" else 0]
    if fault == "restart":
        server.terminate()
        server.start()
    elif fault == "failover":
        cluster.servers[0].kill()
    close_time, commit_count = time.time(), server.read_metrics()["tenantdb_commits_total"]
    wait_until(lambda: server.read_metrics()["tenantdb_commits_total"] >= commit_count + 3,
               "the event has run without a client")
    assert account.execute("SELECT MAX(time) FROM shop.runs")[0][0] > close_time


def test_event_obeys_its_status_and_kill(account):
    account.execute(
        "CREATE DATABASE shop", "USE shop", "CREATE TABLE runs (name TEXT)",
        "SET time_zone = '+03:00'",
        "CREATE EVENT disabled ON SCHEDULE EVERY 1 SECOND DISABLE DO INSERT INTO runs VALUES ('')",
        "CREATE EVENT endless ON SCHEDULE AT NOW() ON COMPLETION PRESERVE DO BEGIN"
        " INSERT INTO runs VALUES (@@time_zone); SELECT 1; LOOP BEGIN END; END LOOP; END")
    query = "SELECT id FROM information_schema.processlist WHERE info LIKE 'BEGIN INSERT%'"
    wait_until(lambda: account.execute("SELECT * FROM shop.runs"), "the event has started")
    account.execute(f"KILL {account.execute(query)[0][0]}")
    wait_until(lambda: not account.execute(query), "the event has ended")
    assert account.execute("SELECT * FROM shop.runs") == [("+03:00",)]
    assert account.execute(
        "SELECT event_name, status, last_executed IS NULL FROM information_schema.events"
    ) == [("disabled", "DISABLED", 1), ("endless", "DISABLED", 0)]
    account.execute("ALTER EVENT shop.disabled ENABLE")
    wait_until(lambda: len(account.execute("SELECT * FROM shop.runs")) > 1, "the event runs")


@pytest.mark.parametrize("step", [
    "SELECT increment()", "DO increment_unchecked()",
    "SET STATEMENT foreign_key_checks = 0 FOR UPDATE t SET n = n + 1",
])
def test_moved_event_continues_after_a_commit_with_rows_or_settings(make_cluster, step):
    account = create_account(make_cluster(server_count=2, gateway_count=1))
    connection = open_case(
        account, "shop", "CREATE TABLE runs (has_checks BOOL)",
        "CREATE FUNCTION increment_unchecked() RETURNS INT BEGIN SET foreign_key_checks = 0;"
        " DO increment(); SET foreign_key_checks = 1; RETURN 0; END",
        f"CREATE EVENT e ON SCHEDULE AT NOW() DO BEGIN {step};"
        " WHILE EXISTS (SELECT * FROM audit) DO DO SLEEP(0.02); END WHILE;"
        " INSERT INTO runs VALUES (@@foreign_key_checks); END")
    wait_until(lambda: query_rows(connection, "SELECT * FROM audit"), "the step has committed")
    account.move_to("s1")
    query_rows(connection, "DELETE FROM audit")
    assert wait_until(lambda: query_rows(connection, "SELECT * FROM runs"), "it ends") == [(1,)]
    assert query_rows(connection, "SELECT n FROM t") == [(1,), (1,)]


def test_calls_transaction_survives_a_failover_after_a_move(make_cluster):
    cluster = make_cluster(server_count=2, gateway_count=1)
    account = create_account(cluster)
    account.execute(
        "CREATE DATABASE d", "CREATE TABLE d.t (n INT)", "CREATE PROCEDURE d.p() BEGIN"
        " START TRANSACTION; INSERT INTO t VALUES (1); DO SLEEP(1.5); COMMIT; END",
    )
    with account.connect("d", "g0") as connection, ThreadPoolExecutor(1) as executor:
        call = executor.submit(query_rows, connection, "CALL p()")
        time.sleep(0.3)
        account.move_to("s1")
        time.sleep(0.4)
        wait_for_standby(account)
        cluster.servers[1].kill()
        call.result()
        assert query_rows(connection, "SELECT * FROM t") == [(1,)]


def test_replay_that_finds_another_procedure_loses_the_transaction(make_cluster):
    account = create_account(make_cluster(server_count=2, gateway_count=1))
    connection = open_case(
        account, "shop", "CREATE PROCEDURE p(OUT n INT) SET n = 1", "BEGIN", "DO increment()",
        "CALL p(@n)")
    account.execute("CREATE OR REPLACE PROCEDURE shop.p(OUT n INT) SET n = 2")
    replace_owner(account)
    assert get_error_number(connection, "COMMIT") == TRANSACTION_LOST
    assert query_rows(connection, "SELECT @n, SUM(n) FROM t") == [(1, 0)]


@pytest.mark.parametrize("fault", ["move", "failover"])
def test_locks_of_a_calls_expressions_and_routines_survive(make_cluster, fault):
    account = create_account(make_cluster(server_count=2, gateway_count=1))
    connection = open_case(
        account, "shop",
        "CREATE FUNCTION get_n() RETURNS INT RETURN (SELECT n FROM t WHERE id = 2)",
        "CREATE PROCEDURE p() IF (SELECT n FROM t WHERE id = 1) = get_n() THEN"
        " INSERT INTO audit VALUES (0); END IF", "BEGIN", "CALL p()")
    account.move_to("s1") if fault == "move" else replace_owner(account)
    query_rows(connection, "DO (SELECT COUNT(*) FROM audit)")  # It completes a replay.
    with account.connect("shop", "g0") as other:
        query_rows(other, "SET innodb_lock_wait_timeout = 0, lock_wait_timeout = 0")
        statements = ["DELETE FROM t WHERE id = 1", "DELETE FROM t WHERE id = 2",
                      "DROP FUNCTION get_n"]
        assert [get_error_number(other, statement) for statement in statements] == [1205] * 3
        query_rows(connection, "COMMIT")
        assert [get_error_number(other, statement) for statement in statements] == [None] * 3


@pytest.mark.parametrize("engine, statement", [("InnoDB", "CALL p()"), ("MyISAM", "SELECT f()")])
def test_concurrent_programs_lose_no_update_under_moves(make_cluster, engine, statement):
    account = create_account(make_cluster(server_count=2, gateway_count=1))
    connection = open_case(
        account, "shop", f"CREATE TABLE counter ENGINE {engine} SELECT 0 AS n",
        "CREATE PROCEDURE p() BEGIN DECLARE x INT; START TRANSACTION;"
        " SET x = (SELECT n FROM counter); UPDATE counter SET n = x + 1; COMMIT; END",
        "CREATE FUNCTION f() RETURNS INT BEGIN DECLARE x INT;"
        " SELECT n INTO x FROM counter; UPDATE counter SET n = x + 1; RETURN x; END")
    moves_done = threading.Event()

    def run_statements():
        errors = []
        with account.connect("shop", "g0") as client:
            while not moves_done.is_set() or len(errors) < 20:
                errors.append(get_error_number(client, statement))
        return errors

    with ThreadPoolExecutor(3) as executor:
        clients = [executor.submit(run_statements) for _ in range(3)]
        try:
            for destination in ["s1", "s0"] * 2:
                account.move_to(destination)
        finally:
            moves_done.set()
        errors = [error for client in clients for error in client.result()]
    # Two calls that hold the shared lock deadlock, as in MariaDB.
    assert set(errors) <= ({None, 1213} if engine == "InnoDB" else {None})
    assert query_value(connection, "SELECT n FROM counter") == errors.count(None)


@pytest.mark.parametrize("fault", ["move", "failover"])
def test_call_restores_variables_on_its_new_owner(make_cluster, fault):
    account = create_account(make_cluster(server_count=2, gateway_count=1))
    connection = open_case(
        account, "shop", "CREATE PROCEDURE p() BEGIN SET character_set_client = latin1;"
        " INSERT INTO audit VALUES (0); WHILE (SELECT COUNT(*) FROM audit) = 1 DO"
        " DO SLEEP(0.01); END WHILE; END")
    with ThreadPoolExecutor(1) as executor:
        call = executor.submit(query_rows, connection, "CALL p()")
        wait_until(lambda: account.execute("SELECT * FROM shop.audit"), "the call has started")
        try:
            account.move_to("s1") if fault == "move" else replace_owner(account)
        finally:
            account.execute("INSERT INTO shop.audit VALUES (1)")
        call.result()
    assert query_value(connection, "SELECT @@character_set_client") == "utf8mb4"


def test_loop_over_a_large_cursor_keeps_its_user_variables_through_moves(make_cluster):
    account = create_account(make_cluster(server_count=2, gateway_count=1))
    connection = open_case(account, "shop", "SET @total = 0")
    with keep_injecting(account, "move"):
        query_rows(
            connection, "BEGIN NOT ATOMIC DECLARE number INT; DECLARE c CURSOR FOR WITH RECURSIVE"
            " r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 500)"
            " SELECT n, REPEAT('x', 100) FROM r; DECLARE EXIT HANDLER FOR NOT FOUND DO 0; OPEN c;"
            " LOOP FETCH c INTO number, @padding; SET @total = @total + number;"
            " UPDATE t SET n = @total; DO SLEEP(0.002); END LOOP; END")
    assert query_rows(connection, "SELECT @total, MAX(n) FROM t") == [(125250, 125250)]


@pytest.mark.parametrize("kill", ["KILL", "KILL QUERY"])
def test_killed_run_stays_ended_and_later_runs_start(make_cluster, kill):
    account = create_account(make_cluster(server_count=2, gateway_count=1))
    connection = open_case(
        account, "shop", "CREATE TABLE runs (id BIGINT, has_ended BOOL)",
        "CREATE EVENT e ON SCHEDULE EVERY 1 SECOND DO BEGIN"
        " INSERT INTO runs VALUES (CONNECTION_ID(), FALSE);"
        " IF (SELECT COUNT(*) FROM runs) = 1 THEN DO SLEEP(5); END IF;"
        " UPDATE runs SET has_ended = TRUE WHERE id = CONNECTION_ID(); END")
    first_id = wait_until(lambda: query_rows(connection, "SELECT id FROM runs"), "it starts")[0][0]
    query_rows(connection, f"{kill} {first_id}")
    replace_owner(account)
    wait_until(lambda: query_value(connection, "SELECT SUM(has_ended) FROM runs") >= 2,
               "later runs have ended")
    assert query_rows(connection, f"SELECT has_ended FROM runs WHERE id = {first_id}") == [(0,)]


@pytest.mark.parametrize("stop, restart", [("suspend", "resume"), ("drop", "undrop")])
def test_account_that_admits_no_session_runs_no_event(make_cluster, stop, restart):
    account = create_account(make_cluster(server_count=1))
    account.execute(
        "CREATE DATABASE shop", "CREATE TABLE shop.runs (time DOUBLE)",
        "CREATE EVENT shop.e ON SCHEDULE AT NOW() + INTERVAL 3 SECOND"
        " DO INSERT INTO runs VALUES (UNIX_TIMESTAMP(NOW(6)))")
    account.cluster.run("account", stop, account.name)
    time.sleep(4)
    resume_time = time.time()
    account.cluster.run("account", restart, account.name)
    runs = wait_until(lambda: account.execute("SELECT * FROM shop.runs"), "the event has run")
    assert runs[0][0] >= resume_time


def test_discarded_rows_do_not_restart_the_time_limit_of_an_event(account):
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.runs (n INT)")
    account.execute(
        "CREATE EVENT shop.e ON SCHEDULE EVERY 1 SECOND DO BEGIN"
        " INSERT INTO runs VALUES (1); LOOP SELECT REPEAT('x', 2000000); DO SLEEP(0.05); END LOOP;"
        " END")
    account.cluster.run("account", "limits", account.name, "--statement-time", "2s")
    try:
        wait_until(lambda: len(account.execute("SELECT * FROM shop.runs")) > 1, "a run has ended",
                   ignored=(pymysql.OperationalError,))
    finally:
        account.cluster.run("account", "suspend", account.name)


@pytest.mark.parametrize("setting", ["time_zone = 'Europe/Paris'", "div_precision_increment = 9"])
def test_call_that_changes_its_typing_survives_a_failover(make_cluster, setting):
    account = create_account(make_cluster(server_count=2, gateway_count=1))
    cursor = open_case(
        account, "shop",
        f"CREATE PROCEDURE p() BEGIN DECLARE number INT DEFAULT 0; SET {setting};"
        " INSERT INTO audit VALUES (number); START TRANSACTION; SET number = number + 1;"
        " INSERT INTO audit VALUES (number); SELECT REPEAT('x', 1000000);"
        " UPDATE t SET n = number + 1 WHERE id = 1; COMMIT; END").cursor()
    # The failover ends this session, and with it the wait of the call.
    with closing(account.connect("shop", "s0", autocommit=False)) as blocker:
        query_rows(blocker, "SELECT * FROM t FOR UPDATE")
        cursor.execute("CALL p()")
        replace_owner(account)
    cursor.nextset()
    assert account.execute("SELECT n FROM shop.audit ORDER BY n") == [(0,), (1,), (2,)]


def run_event_across_move(cluster, step, later_step=None, setup=()):
    """Runs never overlap, so the second note shows whether the first run was finished."""
    shop = create_shop(cluster)
    with shop.connect("shop") as connection:
        for statement in setup:
            query_rows(connection, statement)
        query_rows(connection, "CREATE FUNCTION add_pending() RETURNS TEXT"
                   " BEGIN INSERT INTO pending VALUES (2); RETURN 'start'; END")
        query_rows(
            connection, "CREATE EVENT e ON SCHEDULE EVERY 1 SECOND DO BEGIN"
            " CREATE TEMPORARY TABLE pending (n INT); INSERT INTO pending VALUES (1);"
            f" {step}; {later_step or 'DO 0'};"
            " WHILE EXISTS (SELECT * FROM stock) DO DO SLEEP(0.02); END WHILE;"
            " INSERT INTO orders (note) SELECT CONCAT_WS(',', SUM(n), RELEASE_ALL_LOCKS())"
            " FROM pending; END")
        wait_until(lambda: query_rows(connection, "SELECT * FROM orders"), "the run has committed")
        wait_until(lambda: not query_rows(connection, "SHOW TABLES LIKE 'obsolete'"))
        if later_step:
            wait_until(lambda: query_value(connection, "SELECT IS_USED_LOCK('later')"))
        for server in ("s1", "s0"):
            shop.move_to(server)
        query_rows(connection, "DELETE FROM stock")
        wait_until(lambda: query_value(connection, "SELECT COUNT(*) FROM orders") >= 2)
        query_rows(connection, "DROP EVENT e")
        return query_value(connection, "SELECT note FROM orders ORDER BY id LIMIT 1, 1")


@pytest.mark.parametrize("step, expected", [
    ("INSERT INTO orders (note) SELECT 'start' FROM DUAL", "1,0"),
    ("INSERT INTO orders (note) SELECT 'start' FROM pending", "1,0"),
    ("INSERT INTO orders (note) VALUES (add_pending())", "3,0"),
    ("INSERT INTO orders (note) VALUES (IF(GET_LOCK('a', 0), 'start', ''))", "1,1"),
    ("START TRANSACTION; INSERT INTO orders (note) VALUES (add_pending()); COMMIT", "3,0"),
    ("INSERT INTO orders (note) VALUES ('start'); CREATE OR REPLACE TABLE copy (n INT)", "1,0"),
], ids=["unused", "read", "written", "named_lock", "transaction", "schema_change"])
def test_moved_event_keeps_the_session_state_of_its_last_commit(cluster, step, expected):
    assert run_event_across_move(cluster, step) == expected


def test_move_abandons_event_that_has_changed_its_session_since_its_last_commit(cluster):
    """A continuation would repeat the change."""
    assert run_event_across_move(
        cluster, "INSERT INTO orders (note) VALUES (add_pending())",
        "DO add_pending(), GET_LOCK('later', 0)") == "start"


def test_moved_event_continues_after_a_commit_that_drops_a_temporary_table(cluster):
    assert run_event_across_move(
        cluster, "CREATE TEMPORARY TABLE extra (n INT); CREATE TABLE obsolete (n INT);"
        " INSERT INTO orders (note) VALUES ('start'); DROP TABLE extra, obsolete") == "1,0"


@pytest.mark.parametrize("step, expected", [
    ("CREATE TABLE obsolete (n INT); INSERT INTO orders (note) VALUES ('start');"
     " DROP TABLE pending, obsolete", "7,0"),
    ("DROP TABLE pending; INSERT INTO orders (note) VALUES (create_pending())", "5,0"),
    ("INSERT INTO orders (note) VALUES (drop_pending())", "7,0"),
], ids=["dropped", "created_by_function", "dropped_by_function"])
def test_moved_event_has_the_temporary_tables_of_its_last_commit(cluster, step, expected):
    """The temporary table `pending` hides a base table."""
    assert run_event_across_move(cluster, step, setup=(
        "CREATE TABLE pending SELECT 7 AS n",
        "CREATE FUNCTION create_pending() RETURNS TEXT BEGIN"
        " CREATE TEMPORARY TABLE pending SELECT 5 AS n; RETURN 'start'; END",
        "CREATE FUNCTION drop_pending() RETURNS TEXT BEGIN"
        " DROP TEMPORARY TABLE pending; RETURN 'start'; END")) == expected
