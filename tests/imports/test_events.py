"""An event runs on one side only, once for each time, and only if the source ran it."""

import json

import pytest

from harness import query_rows, wait_until
from harness.hosted_account import read_import_result
from imports.contents import assert_same_contents, override_globals
from integration.test_server_process import call_admin_api

STATUS_QUERY = ("SELECT event_name, status, on_completion FROM information_schema.events "
                "WHERE event_schema = DATABASE() ORDER BY 1")
TICK_EVENT = "CREATE EVENT tick ON SCHEDULE EVERY 1 SECOND DO INSERT ticks VALUES (UUID())"
# When MariaDB starts a run, it stores the event's status, which can undo a concurrent DISABLE.
# The import then retries. A test that kills it before that check needs an event that is not due.
FUTURE_SCHEDULE = "EVERY 1 SECOND STARTS NOW() + INTERVAL 1 DAY"


def kill_import_at(proxy, step, customer, cluster, source_port):
    proxy.intercept_statement(step, lambda: (command.kill(), command.wait()))
    command = customer.start_import(cluster, "--server=s0", port=source_port)
    command.communicate()
    assert not proxy.has_pending_callbacks()


def test_events_of_a_source_without_scheduler_stay_disabled(customer, cluster, source):
    with override_globals(source, event_scheduler="OFF"):
        customer.execute(
            "CREATE TABLE t SELECT 1 AS n",
            "CREATE EVENT dormant ON SCHEDULE EVERY 1 SECOND DO DELETE FROM t",
            "SET timestamp = UNIX_TIMESTAMP() - 1000",
            "CREATE EVENT ended ON SCHEDULE EVERY 1 SECOND ENDS NOW() + INTERVAL 9 SECOND DO DO 1",
            "CREATE EVENT overdue ON SCHEDULE AT NOW() + INTERVAL 9 SECOND DO DELETE FROM t")
        warnings = customer.run_import(cluster)["warnings"]
    assert sum("is imported disabled" in warning for warning in warnings) == 3
    assert customer.execute(STATUS_QUERY, port=cluster.servers[0].sql_port) == [
        (name, "DISABLED", "NOT PRESERVE") for name in ["dormant", "ended", "overdue"]]
    assert_same_contents(customer, cluster)


def test_event_of_a_missing_definer_stays_disabled(customer, cluster):
    customer.execute_as_administrator(
        "CREATE TABLE t SELECT 1 AS n",
        "CREATE DEFINER = absent EVENT e ON SCHEDULE EVERY 1 SECOND DO DELETE FROM t")
    customer.run_import(cluster)
    assert customer.execute(STATUS_QUERY, port=cluster.servers[0].sql_port)[0][1] == "DISABLED"
    assert_same_contents(customer, cluster)


@pytest.mark.parametrize("statements, status", [
    (["GRANT ALL ON {database}.* TO {definer}", "REVOKE EVENT ON {database}.* FROM {definer}"],
     "DISABLED"),
    ([], "DISABLED"),
    (["CREATE ROLE {definer}_role", "GRANT ALL ON {database}.* TO {definer}_role",
      "GRANT {definer}_role TO {definer}", "SET DEFAULT ROLE {definer}_role FOR {definer}",
      "ALTER USER {definer} ACCOUNT LOCK"], "DISABLED"),
    (["GRANT ALL ON `{name}\\_%`.* TO {definer}"], "ENABLED"),
    (["GRANT SELECT, INSERT, EVENT ON *.* TO {definer}"], "ENABLED")],
    ids=["revoked", "no_grant", "role", "pattern", "global"])
def test_event_needs_the_privilege_of_its_definer(customer, cluster, statements, status):
    names = {"name": customer.name, "database": customer.databases[0],
             "definer": f"{customer.name}_old"}
    customer.execute_as_administrator(*(statement.format(**names) for statement in [
        "CREATE TABLE t (name TEXT)", "CREATE USER {definer} IDENTIFIED BY 'password'", *statements,
        "CREATE DEFINER = {definer} EVENT e ON SCHEDULE EVERY 1 SECOND DO INSERT t VALUES ('e')",
        "CREATE EVENT tick ON SCHEDULE EVERY 1 SECOND DO INSERT t VALUES ('tick')"]))
    wait_until(lambda: len(customer.execute("SELECT * FROM t WHERE name = 'tick'")) >= 3)
    assert bool(customer.execute("SELECT * FROM t WHERE name = 'e'")) == (status == "ENABLED")
    has_role = "ROLE" in str(statements)
    customer.run_import(cluster, *(["--skip-logins", names["definer"]] if has_role else []))
    assert customer.execute(STATUS_QUERY, port=cluster.servers[0].sql_port)[0][1] == status


def test_event_that_completes_during_the_import_does_not_run_again(customer, cluster, proxy):
    # The scheduler records a run without an entry in the binlog.
    def run_event():
        customer.execute_as_administrator(
            "SET sql_log_bin = 0", "ALTER EVENT charge ON SCHEDULE AT NOW() + INTERVAL 1 SECOND")
        wait_until(lambda: customer.execute("SELECT * FROM charges"), "the event has run")

    customer.execute(
        "CREATE TABLE charges (n INT)", "CREATE EVENT charge ON SCHEDULE AT NOW() + INTERVAL 1 DAY "
        "ON COMPLETION PRESERVE DO INSERT charges VALUES (1)")
    proxy.intercept_statement("` WRITE", run_event)
    customer.run_import(cluster, port=proxy.port)
    assert customer.execute(STATUS_QUERY, port=cluster.servers[0].sql_port)[0][1] == "DISABLED"
    assert_same_contents(customer, cluster)


def test_recurring_event_continues_after_its_last_run(customer, cluster):
    # A source whose clock is ahead has already run `tick` for times that are yet to come.
    customer.execute_as_administrator(
        "CREATE TABLE ticks (token UUID)", "CREATE TABLE marks (n INT)",
        "CREATE EVENT mark ON SCHEDULE EVERY 1 SECOND DO INSERT marks VALUES (1)",
        "SET timestamp = UNIX_TIMESTAMP() + 1000", TICK_EVENT,
        "UPDATE mysql.event SET starts = '2020-01-01', last_executed = UTC_TIMESTAMP() "
        "WHERE db = DATABASE() AND name = 'tick'")
    customer.run_import(cluster)
    port, query = cluster.servers[0].sql_port, "SELECT COUNT(*) FROM marks"
    initial_count = customer.execute(query, port=port)[0][0]
    wait_until(lambda: customer.execute(query, port=port)[0][0] > initial_count + 1, "two runs")
    assert customer.execute("SELECT * FROM ticks", port=port) == []


def test_events_are_disabled_before_the_switch_commits(customer, proxies):
    cluster, query = proxies.cluster, "SELECT * FROM ticks"
    customer.execute("CREATE TABLE ticks (token CHAR(36))", TICK_EVENT)
    kill_import_at(proxies.destination, "DROP DATABASE", customer, cluster, proxies.source.port)
    assert customer.execute_as_administrator(STATUS_QUERY)[0][1] == "DISABLED"
    customer.run_import(cluster)
    assert set(customer.execute_as_administrator(query)) <= set(
        customer.execute(query, port=cluster.servers[0].sql_port))


@pytest.mark.parametrize("option", ["--cancel", "--no-switch"])
def test_events_of_an_interrupted_fence_are_enabled_again(customer, cluster, proxy, option):
    customer.execute("CREATE TABLE ticks (token CHAR(36))",
                     f"CREATE EVENT tick ON SCHEDULE {FUTURE_SCHEDULE} DO INSERT ticks VALUES (1)")
    kill_import_at(proxy, "HANDLER FOR 1094", customer, cluster, proxy.port)
    assert customer.execute_as_administrator(STATUS_QUERY)[0][1] == "DISABLED"
    customer.run_import(cluster, option)
    assert customer.execute(STATUS_QUERY)[0][1] == "ENABLED"
    customer.execute("DROP EVENT tick")


def test_interrupted_fence_keeps_the_character_set_of_an_event(customer, cluster, proxy):
    database, port = f"{customer.name}_é", cluster.servers[0].sql_port
    customer.databases.append(database)
    query = ("SELECT status, character_set_client, collation_connection, sql_mode, definer FROM "
             f"information_schema.events WHERE event_schema = '{database}'")
    customer.execute("CREATE TABLE notes (s TEXT) CHARSET utf8mb4", f"CREATE DATABASE {database}")
    with customer.connect(charset="latin1") as connection:
        for statement in [
            f"USE {database}", "SET collation_connection = utf8mb4_bin, sql_mode = 'ANSI_QUOTES'",
            f"CREATE EVENT e ON SCHEDULE {FUTURE_SCHEDULE} "
            f"DO INSERT {customer.databases[0]}.notes VALUES ('fällig')",
        ]:
            query_rows(connection, statement)
    [expected] = customer.execute(query)
    kill_import_at(proxy, "HANDLER FOR 1094", customer, cluster, proxy.port)
    assert customer.execute_as_administrator(query) == [("DISABLED", *expected[1:])]
    customer.run_import(cluster, "--no-switch")
    assert customer.execute(query) == [expected]
    # Unlike ALTER EVENT, this keeps the event's character set.
    customer.execute_as_administrator(
        f"UPDATE mysql.event SET starts = '2020-01-01' WHERE db = '{database}'")
    customer.run_import(cluster)
    customer.execute("DELETE FROM notes", port=port)
    wait_until(lambda: customer.execute("SELECT s FROM notes", port=port), "a run in tenantdb")
    assert customer.execute("SELECT DISTINCT s FROM notes", port=port) == [("fällig",)]


def test_event_whose_variables_the_fence_would_change_is_a_blocker(customer, cluster):
    query = ("SELECT event_name, status, database_collation FROM information_schema.events "
             "WHERE event_schema = DATABASE() ORDER BY 1")
    body = "BEGIN DECLARE s TEXT {}; DECLARE n INT; REPLACE t VALUES (COLLATION(s)); END"
    expected = customer.execute(
        "CREATE TABLE t (s CHAR(30) PRIMARY KEY)", "ALTER DATABASE COLLATE latin1_bin",
        f"CREATE EVENT active ON SCHEDULE {FUTURE_SCHEDULE} DO {body.format('')}",
        f"CREATE EVENT idle ON SCHEDULE EVERY 1 SECOND DISABLE DO {body.format('')}",
        f"CREATE EVENT typed ON SCHEDULE {FUTURE_SCHEDULE} DO {body.format('CHARSET ascii')}",
        "ALTER DATABASE COLLATE utf8mb4_general_ci", query)
    message = read_import_result(customer.start_import(cluster), 1)
    assert "`active` have the collation latin1_bin" in message and "|" not in message
    assert customer.execute(query) == expected
    customer.execute("DROP EVENT active")
    customer.run_import(cluster)
    port = cluster.servers[0].sql_port
    assert customer.execute(query, port=port) == expected[1:]
    customer.execute("ALTER EVENT idle ENABLE", port=port)
    assert wait_until(lambda: customer.execute("SELECT * FROM t", port=port)) == [("latin1_bin",)]


def test_running_event_ends_at_the_switch(customer, cluster):
    customer.execute(
        "CREATE TABLE t (n INT)", "CREATE EVENT e ON SCHEDULE AT NOW() DO BEGIN "
        "INSERT t VALUES (1); DO SLEEP(60); CREATE TABLE late SELECT 2 AS n; END")
    wait_until(lambda: customer.execute("SELECT * FROM t"), "the event runs")
    customer.run_import(cluster)
    assert customer.execute_as_administrator(
        f"SELECT id FROM information_schema.processlist WHERE user = '{customer.login}'") == []
    assert "ENABLED" not in str(customer.execute(STATUS_QUERY, port=cluster.servers[0].sql_port))
    assert_same_contents(customer, cluster)


def test_switched_record_of_the_previous_release_resumes(customer, proxies):
    cluster = proxies.cluster
    customer.execute("CREATE TABLE t SELECT 1 AS n")
    kill_import_at(proxies.destination, "DROP DATABASE", customer, cluster, proxies.source.port)
    request = {"account": customer.name}
    record = json.loads(
        call_admin_api(cluster, "/v1/account/import", json.dumps(request))[1])["record"]
    del record["contents"]["switch_time"], record["contents"]["source_address"]
    record["revision"] = record["contents"]["revision"] = record["revision"] + 1
    record["contents"]["opening_statements"] += (
        f"; SET sql_mode = ''; ALTER DEFINER = CURRENT_USER EVENT {customer.databases[0]}.`a;b` "
        "ENABLE")
    request["record"] = json.dumps(record)
    assert call_admin_api(cluster, "/v1/account/import", json.dumps(request))[0] == 200
    assert "a;b" in str(read_import_result(customer.start_import(cluster))["warnings"])
    assert_same_contents(customer, cluster)


@pytest.mark.parametrize("statement, expected", [
    ("REPLACE t VALUES (@@collation_database)", "latin1_bin"),
    ("EXECUTE IMMEDIATE 'REPLACE t VALUES (@@SESSION.CHARACTER_SET_DATABASE)'", "latin1")])
def test_event_that_reads_an_earlier_database_collation(customer, cluster, statement, expected):
    """The fence's ALTER EVENT would change its result at the source, also after `--cancel`."""
    def read_result():
        for _ in range(2):  # The first row may come from a run that began before the import.
            customer.execute("DELETE FROM t")
            rows = wait_until(lambda: customer.execute("SELECT * FROM t"))
        return rows[0][0]

    customer.execute(
        "CREATE TABLE t (s CHAR(30) CHARSET ascii PRIMARY KEY)",
        "ALTER DATABASE COLLATE latin1_bin",
        f"CREATE EVENT e ON SCHEDULE EVERY 1 SECOND DO {statement}",
        "ALTER DATABASE COLLATE utf8mb4_general_ci")
    assert "reads @@" in read_import_result(customer.start_import(cluster), 1)
    assert read_result() == expected
    customer.execute("ALTER DATABASE COLLATE latin1_bin")
    customer.run_import(cluster)
    customer.run_import(cluster, "--cancel", "--accept-data-loss")
    assert read_result() == expected
    customer.execute("DROP EVENT e")
