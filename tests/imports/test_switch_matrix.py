"""Whatever happens at a step of the switch, no acknowledged write is lost, nothing runs twice, and
exactly one side serves once the command has been repeated.

Each disturbance is tried at one or two steps, or at all with TENANTDB_SWITCH_STEPS=all.
"""

import os
import signal

import pytest

from harness import query_rows
from imports.switch_run import SwitchRun
from imports.switch_steps import STEPS


def change_as_customer(statement):
    return lambda run: run.run_statement(run.session, statement)


def change_as_administrator(statement):
    return lambda run: run.run_statement(run.administrator, statement)


def after_lock_expiry(change):
    return lambda run: (run.outlast_table_lock(), change(run))


INSERT = "INSERT notes (n) VALUES (1)"
CREATE_TABLE = "CREATE TABLE created SELECT 1 AS n"
# Each has its action, and the steps that the default run tries.
DISTURBANCES = {
    "write": (change_as_customer(INSERT), ["lock_logins"]),
    "truncate": (change_as_customer("TRUNCATE notes"), ["lock_tables"]),
    "alter_table": (change_as_customer("ALTER TABLE notes ADD s INT DEFAULT 5"), ["read_events"]),
    "create_table": (change_as_customer(CREATE_TABLE), ["close_sessions"]),
    "create_view": (change_as_customer("CREATE VIEW created AS SELECT 1 AS n"), ["read_position"]),
    "create_function": (
        change_as_customer("CREATE FUNCTION get_one() RETURNS INT DETERMINISTIC RETURN 1"),
        ["commit_batch"]),
    "create_event": (
        change_as_customer("CREATE EVENT charge ON SCHEDULE AT NOW() ON COMPLETION PRESERVE "
                           "DO INSERT charges VALUES (1)"), ["disable_events"]),
    "create_database": (change_as_customer("CREATE DATABASE {name}_new"), ["close_sessions"]),
    "set_password": (change_as_customer("SET PASSWORD = PASSWORD('new')"), ["close_sessions"]),
    "call_of_other_definer": (change_as_customer("CALL create_later()"), ["list_sessions"]),
    "administrator_write": (change_as_administrator(INSERT), ["read_time"]),
    "administrator_ddl": (change_as_administrator(CREATE_TABLE), ["read_position_again"]),
    "administrator_grant": (
        change_as_administrator("GRANT ALL ON {name}_0.* TO {name}_other2 IDENTIFIED BY 'new'"),
        ["read_logins_again"]),
    "reset_binlog": (change_as_administrator("RESET MASTER"), ["read_logins"]),
    "rotate_binlog": (change_as_administrator("FLUSH BINARY LOGS"), ["read_position_again"]),
    "write_after_lock_expiry": (after_lock_expiry(change_as_customer(INSERT)), ["close_sessions"]),
    "administrator_write_after_lock_expiry": (after_lock_expiry(change_as_administrator(INSERT)),
                                              ["renew_for_switch", "seal"]),
    "kill_command": (SwitchRun.kill_command, ["disable_events", "enable_event"]),
    "kill_command_and_discard_request": (SwitchRun.kill_command_and_discard_request,
                                         ["renew_for_fence", "seal"]),
    "interrupt_command": (lambda run: run.kill_command(signal.SIGINT),
                          ["apply_batch", "drop_state"]),
    "reset_connections": (SwitchRun.reset_connections, ["commit_batch", "lock_logins"]),
    "restart_source": (lambda run: run.restart_process(run.source),
                       ["list_sessions", "disable_events_again"]),
    "restart_destination": (lambda run: run.restart_process(run.cluster.servers[0]),
                            ["renew_for_switch", "reset_timestamp"]),
    "fail_over": (lambda run: run.cluster.servers[0].kill(), ["read_definers", "unlock_logins"]),
    "move": (lambda run: run.cluster.run("move", run.account.name, "--to=s1"),
             ["begin_batch", "set_mode"]),
}
# The import does not notice an administrator's DDL that follows the last read of its kind.
LAST_STEPS = {"administrator_ddl": "read_position_again",
              "administrator_grant": "read_logins_again"}


def select_steps(name):
    steps = list(STEPS)
    if os.environ.get("TENANTDB_SWITCH_STEPS") != "all":
        return DISTURBANCES[name][1]
    return steps[:steps.index(LAST_STEPS.get(name, steps[-1])) + 1]


@pytest.mark.parametrize("name, step", [
    (name, step) for name in DISTURBANCES for step in select_steps(name)])
def test_disturbance_at_step(proxies, source, name, step):
    run = SwitchRun(proxies, source, step)
    with run.import_account(DISTURBANCES[name][0]):
        assert run.find_violations() == []


def test_steps_are_complete_and_each_check_can_fail(proxies, source):
    run = SwitchRun(proxies, source, list(STEPS)[-1])
    with run.import_account(lambda _: None):
        assert run.injector.unlisted_requests == []
        assert run.find_violations() == []
        lost_id = min(run.record.acknowledged)
        run.account.execute(
            f"UPDATE entries SET id = -1 WHERE id = {lost_id}", "INSERT charges VALUES (1), (1)",
            "INSERT ticks VALUES ('', FALSE, 0), ('', TRUE, -1)", "DELETE FROM notes",
            port=run.port)
        run.record.acknowledged[lost_id] = (source.port, float("inf"), float("inf"))
        run.session = run.administrator
        [(trigger,)] = query_rows(
            run.administrator, "SELECT trigger_name FROM information_schema.triggers WHERE "
            "(trigger_schema, event_object_table, event_manipulation) = "
            "(DATABASE(), 'balances', 'UPDATE')")
        run.account.execute_as_administrator(
            f"DROP TRIGGER {trigger}", f"ALTER USER {run.account.login} ACCOUNT UNLOCK",
            f"ALTER USER {run.other_login} IDENTIFIED BY 'new'",
            "ALTER EVENT tick ON SCHEDULE EVERY 1 DAY STARTS '2036-01-01' ENABLE")
        assert [violation.partition(":")[0] for violation in run.find_violations()] == [
            "lost writes", "failed writes that are stored", "difference of balances and entries",
            "writes at the source after the switch", "the source accepts a login",
            "the source keeps a session", "the source accepts a write", "the source runs an event",
            "the source's runs differ", "a recurring event ran twice", "a one-time event ran twice",
            "a login is lost or has another password", "the sides differ"]
