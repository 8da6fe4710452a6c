"""One import under load with a change or a fault at one step of its switch, and its checker."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from typing import Any, Callable, Iterator, Optional

import pymysql

from harness import MariaDb, query_rows, query_value, wait_until
from harness.hosted_account import HostedAccount
from harness.import_faults import ImportProxies
from harness.import_load import WriteRecord, create_ledgers, find_violations, run_writers
from harness.reply_proxy import shut_down_sockets
from harness.sql import get_error_number, open_connection
from imports.switch_steps import STEPS, StepInjector

LOCK_EXPIRY_SECONDS = 1.3
# The source's final answer to each must be the destination's too.
STATE_QUERIES = [
    "SELECT * FROM notes ORDER BY 1", "SELECT * FROM created", "SELECT get_one()", "SHOW TABLES",
    "SELECT auto_increment FROM information_schema.tables "
    "WHERE table_schema = DATABASE() AND table_name = 'notes'",
    "SELECT event_name FROM information_schema.events WHERE event_schema = DATABASE() ORDER BY 1",
]
SETUP_STATEMENTS = [
    "CREATE TABLE notes (id SERIAL, n INT)", "CREATE TABLE charges (n INT)",
    "CREATE TABLE ticks (token CHAR(36), is_destination BOOL, time BIGINT)",
    "CREATE EVENT tick ON SCHEDULE EVERY 1 SECOND "
    "DO INSERT ticks VALUES (UUID(), @@version_comment = 'tenantdb', UNIX_TIMESTAMP())",
]
# The rollback leaves the counter ahead of the rows, and the last commit makes that durable.
WRITES_BEFORE_LOCK = ["INSERT notes (n) VALUES (0)", "BEGIN", "INSERT notes (n) VALUES (0)",
                      "ROLLBACK", "UPDATE notes SET n = n - 1"]


def get_login_error(port: int, login: str, password: str) -> Optional[int]:
    try:
        open_connection(port, login, password).close()
    except pymysql.Error as error:
        return error.args[0]
    return None


def read_state(connection: Any) -> list[Any]:
    return [get_error_number(connection, query) or query_rows(connection, query)
            for query in STATE_QUERIES]


class SwitchRun:
    """Besides its application, the account has a session of a second login, `{name}_other`."""

    def __init__(self, proxies: ImportProxies, source: MariaDb, step: str) -> None:
        self.proxies, self.source, self.step = proxies, source, step
        self.cluster = proxies.cluster
        self.port = self.cluster.servers[1].sql_port
        self.account = HostedAccount(source)
        self.other_login = f"{self.account.name}_other"
        self.record = WriteRecord()
        self.has_administrator_statement = False
        self.has_reported_loss = False
        self.recover: Callable[[], object] = lambda: None
        create_ledgers(self.account, 1)
        self.account.execute(*SETUP_STATEMENTS)
        self.account.execute_as_administrator(
            f"GRANT ALL ON `{self.account.name}\\_%`.* TO {self.other_login} IDENTIFIED BY 'old'",
            "CREATE PROCEDURE create_later() BEGIN DO SLEEP(0.2); "
            "CREATE TABLE created SELECT 1 AS n; END")

    @contextmanager
    def import_account(self, action: Callable[["SwitchRun"], object]) -> Iterator[None]:
        """Runs the command, and repeats it. The sessions at the source stay open in the block."""
        database = self.account.databases[0]
        with ExitStack() as stack:
            with run_writers(self.account, [self.source.port, self.port], 200, 2) as self.record:
                self.session = stack.enter_context(
                    open_connection(self.source.port, self.other_login, "old", database))
                self.administrator = stack.enter_context(self.source.connect(database))
                with ThreadPoolExecutor() as self.executor:
                    self._run_with_action(action)
                    self._repeat_command()
            yield

    def _start_command(self, *arguments: str) -> Any:
        return self.account.start_import(
            self.cluster, "--server=s0", "--parallel=2", *arguments, port=self.proxies.source.port)

    def _run_with_action(self, action: Callable[["SwitchRun"], object]) -> None:
        self.injector = StepInjector(
            self.proxies, self.step, lambda: self.account.execute(*WRITES_BEFORE_LOCK),
            lambda: action(self))
        self.command = self._start_command()
        wait_until(lambda: self.injector.outcome.done() or self.command.poll() == 1,
                   f"the import reaches step={self.step}")
        self.injector.outcome.result(timeout=60)
        self.recover()
        errors = self.command.communicate()[1]
        assert self.command.returncode <= 0 or self._resolve_refusal(errors), errors

    def _resolve_refusal(self, errors: str) -> bool:
        """Does what an operator would do about an expected refusal."""
        if "also has privileges on database" in errors:
            assert self.account.execute("INSERT notes (n) VALUES (0)") == []
            assert get_login_error(self.port, self.account.login, self.account.password) == 4151
            self.account.execute(f"DROP DATABASE {self.account.name}_new")
            return True
        if "took writes after the switch" not in errors or self.has_reported_loss:
            return False
        self.has_reported_loss = "`notes`" in errors and self.has_administrator_statement
        return self.has_reported_loss

    def _repeat_command(self) -> None:
        # If the first repetition switches, only the second waits for the seal.
        for _ in range(2):
            command = self._start_command(*["--accept-data-loss"] * self.has_reported_loss)
            errors = command.communicate()[1]
            assert command.returncode == 0 or self._resolve_refusal(errors), errors
        assert command.returncode == 0, errors

    def run_statement(self, connection: Any, statement: str) -> None:
        """Returns when the statement has ended, or waits for a table lock or in SLEEP()."""
        self.has_administrator_statement = connection is self.administrator
        result = self.executor.submit(
            get_error_number, connection, statement.format(name=self.account.name))
        with self.source.connect() as observer:
            wait_until(lambda: result.done() or query_rows(
                observer, "SELECT 1 FROM information_schema.processlist WHERE id = "
                f"{connection.thread_id()} AND state REGEXP 'Waiting for table|User sleep'"))

    def kill_command(self, signal_number: int = signal.SIGKILL) -> None:
        self.command.send_signal(signal_number)
        if signal_number == signal.SIGKILL:
            self.command.wait()

    def kill_command_and_discard_request(self) -> None:
        self.kill_command()
        raise ConnectionAbortedError

    def reset_connections(self) -> None:
        shut_down_sockets(*list(getattr(self.proxies, STEPS[self.step][0]).clients))

    def outlast_table_lock(self) -> None:
        time.sleep(LOCK_EXPIRY_SECONDS)

    def restart_process(self, process: Any) -> None:
        process.kill()
        self.recover = process.start

    def find_violations(self) -> list[str]:
        """Requires: within import_account()."""
        with self.account.connect(self.port) as destination, \
                self.source.connect(self.account.databases[0]) as source:
            expected, actual = read_state(source), read_state(destination)
            checks = {
                **self._check_service(source), **self._check_events(source, destination),
                **self._check_logins(source),
                f"the sides differ: {expected=} {actual=}":
                    actual != expected and not self.has_reported_loss,
            }
        return [*find_violations(self.account, self.port, self.record),
                *(name for name, is_violated in checks.items() if is_violated)]

    def _check_service(self, source: Any) -> dict[str, bool]:
        login_error = get_login_error(self.source.port, self.account.login, self.account.password)
        return {
            "the source accepts a login": login_error != 4151,
            "the source keeps a session": get_error_number(self.session, "DO 0") is None,
            "the source accepts a write":
                get_error_number(source, "UPDATE balances SET id = id") != 1290,
        }

    def _check_events(self, source: Any, destination: Any) -> dict[str, bool]:
        first_time = wait_until(lambda: query_value(
            destination, "SELECT MIN(time) FROM ticks WHERE is_destination"), "a run in tenantdb")
        [(status, last_time)] = query_rows(
            source, "SELECT status, IFNULL(UNIX_TIMESTAMP(CONVERT_TZ(last_executed, '+00:00', "
            "'SYSTEM')), 0) FROM mysql.event WHERE db = DATABASE() AND name = 'tick'")
        query = "SELECT token FROM ticks WHERE NOT is_destination ORDER BY 1"
        return {
            "the source runs an event": status != "DISABLED",
            "the source's runs differ": query_rows(source, query) != query_rows(destination, query),
            "a recurring event ran twice": first_time <= last_time,
            "a one-time event ran twice":
                query_value(destination, "SELECT COUNT(*) FROM charges") > 1,
        }

    def _check_logins(self, source: Any) -> dict[str, bool]:
        logins = query_rows(
            source, "SELECT user, IF(authentication_string = PASSWORD('new'), 'new', 'old') "
            f"FROM mysql.user WHERE user LIKE '{self.account.name}\\_other%'")
        return {"a login is lost or has another password": any(
            get_login_error(self.port, login, password) for login, password in logins)}
