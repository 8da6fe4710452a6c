"""Checks a recorded history of stateful sessions, first under moves alone, then under faults.

tests/faults covers plain reads and writes. This test covers what a session carries between
statements: locks, savepoints, snapshots, variables, prepared statements and temporary tables.
TENANTDB_HISTORY_ROUNDS repeats both phases.
"""

import itertools
import json
import os
import pickle
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from typing import Any, Callable, Iterator, Optional

import pymysql

from faults.admin import wait_until_healthy
from harness import Account, Cluster, query_rows, query_value, wait_until

DUPLICATE_KEY, ROLLED_BACK, CONNECTION_LOST = 1062, 1213, 2013
GATEWAY = "g0"  # Never killed.
# Each kind of write inserts one row into the table of its name, which has this extra index.
WRITE_KINDS = {
    "transfer": "KEY", "named_lock": "KEY", "table_lock": "KEY", "gap_lock": "KEY",
    "unique_key": "UNIQUE KEY", "batch": "KEY",
}
# The errors that a kind causes by itself, without any fault.
CONFLICT_ERRORS = {"unique_key": DUPLICATE_KEY, "gap_lock": ROLLED_BACK}
FAULT_KINDS = ["terminate_owner", "kill_owner", "pause_owner", "restart_owner", "kill_destination"]


@dataclass
class Operation:
    kind: str
    token: str
    member: str
    start: float
    end: float = 0
    value: Optional[int] = None  # The value of the inserted row, if an insert was sent.
    insert_id: Optional[int] = None
    is_committing: bool = False
    is_acknowledged: bool = False
    error: int = 0
    transfer_count: Optional[int] = None  # The number of transfers in a snapshot.
    # Maps a description to an expected and an actual reply.
    replies: dict[str, tuple[Any, Any]] = field(default_factory=dict)


@dataclass
class Fault:
    start: float
    end: float
    member: Optional[str]  # If set, only this member's clients may get an error.


@dataclass
class Record:
    history: list[Operation]
    faults: list[Fault]
    rows: dict[str, dict[str, list[tuple[int, int]]]]  # Kind, token, (id, value).
    balances: list[int]
    logs: dict[str, list[Any]]
    followed_log: list[Any]


class Client:
    """Keeps its connection after an error reply, as an application does."""

    def __init__(self, account: Account, member: str, kind: str) -> None:
        self._account, self._member, self._kind = account, member, kind
        self._random = random.Random(member + kind)
        self._connection: Any = None
        self._variable = 0
        self.history: list[Operation] = []

    def run_until(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.01):
            token = f"{self._member}-{self._kind}-{len(self.history)}"
            operation = Operation(self._kind, token, self._member, time.monotonic())
            try:
                self._connection = self._connection or self._open_session()
                getattr(self, f"run_{self._kind}")(operation)
            except pymysql.Error as error:
                is_reply = 1000 <= error.args[0] < 2000
                operation.error = error.args[0] if is_reply else CONNECTION_LOST
                if not is_reply:
                    self._close_session()
            operation.end = time.monotonic()
            self.history.append(operation)
        self._close_session()

    def run_transfer(self, operation: Operation) -> None:
        amount = self._random.randint(1, 100)
        self._execute(f"SET @amount = {amount}", "BEGIN", "EXECUTE withdraw USING @amount")
        self._execute("SAVEPOINT withdrawn", "UPDATE savings.balance SET amount = amount + 1000")
        self._pause()
        self._execute("ROLLBACK TO withdrawn")
        self._execute("UPDATE savings.balance SET amount = amount + @amount")
        self._insert_row(operation, amount)
        self._pause()
        self._commit(operation)
        operation.replies["last insert id"] = (
            operation.insert_id, self._query("SELECT LAST_INSERT_ID()")
        )

    def run_named_lock(self, operation: Operation) -> None:
        operation.replies["GET_LOCK"] = (1, self._query("SELECT GET_LOCK('mutex', 100)"))
        self._insert_next_value(operation)
        operation.replies["RELEASE_LOCK"] = (1, self._query("SELECT RELEASE_LOCK('mutex')"))

    def run_table_lock(self, operation: Operation) -> None:
        self._execute("LOCK TABLES table_lock WRITE")
        self._insert_next_value(operation)
        self._execute("UNLOCK TABLES")

    def run_gap_lock(self, operation: Operation) -> None:
        value = int(operation.start * 20)
        self._execute("BEGIN")
        if self._query(f"SELECT COUNT(*) FROM gap_lock WHERE value = {value} FOR UPDATE"):
            self._execute("ROLLBACK")
            return
        self._pause()
        self._insert_row(operation, value)
        self._commit(operation)

    def run_unique_key(self, operation: Operation) -> None:
        self._insert_row(operation, int(operation.start * 30), autocommit=True)

    def run_batch(self, operation: Operation) -> None:
        """A multi-statement command must run each statement once."""
        operation.value, operation.is_committing = 1, True
        with self._connection.cursor() as cursor:
            cursor.execute(
                "SET @step = 0; DO SLEEP(0.005); SET @step = @step + 1; BEGIN; INSERT INTO batch"
                f" (token, value) VALUES ('{operation.token}', @step); DO SLEEP(0.005); COMMIT"
            )
            while cursor.nextset():
                pass
        operation.is_acknowledged = True

    def run_snapshot(self, operation: Operation) -> None:
        self._execute("BEGIN")
        balance = self._query("SELECT amount FROM checking.balance")
        time.sleep(self._random.uniform(0, 0.5))
        operation.replies["savings"] = (-balance, self._query("SELECT amount FROM savings.balance"))
        operation.replies["transfer sum"] = (
            -balance, self._query("SELECT COALESCE(SUM(value), 0) FROM transfer")
        )
        operation.transfer_count = self._query("SELECT COUNT(*) FROM transfer")
        self._execute("COMMIT")

    def run_temporary_table(self, operation: Operation) -> None:
        self._execute("CREATE TEMPORARY TABLE scratch (value INT)")
        for _ in range(3):
            self._execute("SET @variable = @variable + 1")
            self._variable += 1
            self._execute("INSERT INTO scratch VALUES (@variable)")
            self._pause()
        operation.replies["temporary rows"] = (
            3 * self._variable - 3, self._query("SELECT SUM(value) FROM scratch")
        )
        self._execute("DROP TEMPORARY TABLE scratch")

    def run_ddl(self, operation: Operation) -> None:
        index_name = operation.token.replace("-", "_")
        self._execute(f"CREATE INDEX {index_name} ON unique_key (token, value)")
        time.sleep(0.3)
        self._execute(f"DROP INDEX {index_name} ON unique_key")

    def _insert_next_value(self, operation: Operation) -> None:
        """Only the caller's lock keeps the values distinct."""
        value = self._query(f"SELECT COUNT(*) FROM {self._kind}")
        self._pause()
        self._insert_row(operation, value, autocommit=True)

    def _insert_row(self, operation: Operation, value: int, autocommit: bool = False) -> None:
        operation.value, operation.is_committing = value, autocommit
        self._execute(
            f"INSERT INTO {self._kind} (token, value) VALUES ('{operation.token}', {value})"
        )
        operation.insert_id, operation.is_acknowledged = self._connection.insert_id(), autocommit

    def _commit(self, operation: Operation) -> None:
        operation.is_committing = True
        self._execute("COMMIT")
        operation.is_acknowledged = True

    def _open_session(self) -> Any:
        connection = self._account.connect(
            "checking", self._member, client_flag=pymysql.constants.CLIENT.MULTI_STATEMENTS
        )
        query_rows(connection, "PREPARE withdraw FROM 'UPDATE balance SET amount = amount - ?'")
        query_rows(connection, "SET @variable = 0")
        self._variable = 0
        return connection

    def _close_session(self) -> None:
        if self._connection:
            with suppress(pymysql.Error):
                self._connection.close()
        self._connection = None

    def _execute(self, *statements: str) -> None:
        for statement in statements:
            query_rows(self._connection, statement)

    def _query(self, statement: str) -> Any:
        return query_value(self._connection, statement)

    def _pause(self) -> None:
        """Leaves time for a cutover between two statements."""
        time.sleep(self._random.uniform(0, 0.015))


def check_replies(record: Record) -> Iterator[str]:
    transfers = [operation for operation in record.history if operation.kind == "transfer"]
    for operation in record.history:
        if any(expected != actual for expected, actual in operation.replies.values()):
            yield f"wrong reply: {operation}"
        if operation.transfer_count is not None and operation.transfer_count < sum(
            transfer.is_acknowledged and transfer.end < operation.start for transfer in transfers
        ):
            yield f"stale snapshot: {operation}"
        overlaps_fault = any(
            fault.start < operation.end and operation.start < fault.end
            and fault.member in (None, operation.member) for fault in record.faults
        )
        allowed_errors = [0, CONFLICT_ERRORS.get(operation.kind)]
        if overlaps_fault:
            allowed_errors += [ROLLED_BACK, CONNECTION_LOST]
        if operation.error not in allowed_errors:
            yield f"unexpected error: {operation}"


def check_rows(record: Record) -> Iterator[str]:
    for operation in record.history:
        rows = record.rows.get(operation.kind, {}).get(operation.token, [])
        is_unknown = operation.is_committing and operation.error == CONNECTION_LOST
        if operation.is_acknowledged and not rows:
            yield f"lost write: {operation}"
        if rows and not operation.is_acknowledged and not is_unknown:
            yield f"uncommitted write: {operation}"
        if rows and rows != [(operation.insert_id or rows[0][0], operation.value)]:
            yield f"wrong rows: rows={rows} {operation}"
    values = {
        kind: Counter(value for _, value in itertools.chain(*rows.values()))
        for kind, rows in record.rows.items()
    }
    for kind in ["named_lock", "table_lock", "gap_lock", "unique_key"]:
        if max(values[kind].values()) > 1:
            yield f"no mutual exclusion: kind={kind} {values[kind].most_common(1)}"
    for operation in record.history:
        if operation.error == DUPLICATE_KEY and operation.value not in values["unique_key"]:
            yield f"conflict with an uncommitted row: {operation}"
    total = sum(values["transfer"].elements())
    if record.balances != [-total, total]:
        yield f"wrong balances: total={total} balances={record.balances}"


def check_logs(record: Record) -> Iterator[str]:
    balance_sequences = []
    logged_rows: Any = {kind: {} for kind in WRITE_KINDS}
    for database, lines in record.logs.items():
        if [line["position"] for line in lines] != list(range(1, len(lines) + 1)):
            yield f"log has a gap: database={database}"
        balance_sequences.append([])
        for line in lines:
            for change in line.get("changes", []):
                row = change["after"]
                if change["table"] == "balance" and change["op"] == "update":
                    balance_sequences[-1].append(line["sequence"])
                elif change["table"] != "balance":
                    logged_rows[change["table"]].setdefault(row["token"], []).append(
                        (int(row["id"]), int(row["value"]))
                    )
    if logged_rows != record.rows:
        yield "log differs from the data"
    if balance_sequences[0] != balance_sequences[1]:
        yield "transfer is in only one log"
    if record.followed_log != record.logs["checking"]:
        yield "followed log differs from the final log"


def find_violations(record: Record) -> list[str]:
    return [*check_replies(record), *check_rows(record), *check_logs(record)]


def check_planted_violations(record: Record) -> None:
    """Each modification of a correct record must cause the violation that names it."""
    def find_last(record: Record, kind: str) -> Operation:
        return max(
            (operation for operation in record.history if operation.kind == kind
             and (operation.is_acknowledged or operation.transfer_count)),
            key=lambda operation: operation.start,
        )

    def update_last(kind: str, **fields: Any) -> Callable[[Record], None]:
        return lambda record: vars(find_last(record, kind)).update(fields)

    modifications: dict[str, Callable[[Record], Any]] = {
        "wrong reply": update_last("snapshot", replies={"savings": (1, 2)}),
        "stale snapshot": update_last("snapshot", transfer_count=0),
        "unexpected error": update_last("snapshot", error=ROLLED_BACK, start=0, end=0),
        "lost write": lambda record: record.rows["batch"].pop(find_last(record, "batch").token),
        "uncommitted write": update_last("transfer", is_acknowledged=False, error=ROLLED_BACK),
        "wrong rows": update_last("transfer", insert_id=-1),
        "no mutual exclusion": lambda record: record.rows["named_lock"].update(extra=[(0, 0)]),
        "conflict with": update_last("unique_key", error=DUPLICATE_KEY, value=-1),
        "wrong balances": lambda record: record.balances.reverse(),
        "log has a gap": lambda record: record.logs["savings"].pop(0),
        "log differs": lambda record: record.rows["batch"].clear(),
        "transfer is in only one log": lambda record: record.logs["savings"].pop(),
        "followed log differs": lambda record: record.followed_log.pop(),
    }
    for message, modify in modifications.items():
        modified = pickle.loads(pickle.dumps(record))  # Faster than copy.deepcopy.
        modify(modified)
        violations = find_violations(modified)
        assert any(violation.startswith(message) for violation in violations), message


def create_schema(account: Account) -> None:
    for database in ["checking", "savings"]:
        account.execute(
            f"CREATE DATABASE {database}",
            f"CREATE TABLE {database}.balance (id INT PRIMARY KEY, amount BIGINT)",
            f"INSERT INTO {database}.balance VALUES (1, 0)",
        )
    account.execute(*(
        f"CREATE TABLE checking.{kind} (id INT AUTO_INCREMENT PRIMARY KEY, token VARCHAR(40),"
        f" value BIGINT, {index} (value))" for kind, index in WRITE_KINDS.items()
    ))


@contextmanager
def run_clients(clients: list[Client]) -> Iterator[None]:
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(clients)) as executor:
        futures = [executor.submit(client.run_until, stop_event) for client in clients]
        try:
            yield
        finally:
            stop_event.set()
        for future in futures:
            future.result()


def wait_for_progress(clients: list[Client]) -> None:
    """Waits until each client has completed an operation that it began after this call."""
    start = time.monotonic()
    wait_until(lambda: all(
        any(operation.start > start and not operation.error for operation in client.history[-50:])
        for client in clients
    ), "every client makes progress")


def inject_fault(account: Account, kind: str, generator: random.Random) -> None:
    """Stops the owner or the destination while a move starts."""
    cluster = account.cluster
    owner = cluster.get_server(account.get_owner())
    destination = generator.choice([server for server in cluster.servers if server is not owner])
    move = cluster.spawn("move", account.name, "--to", destination.name)
    time.sleep(generator.uniform(0, 0.06))
    target = destination if kind.endswith("destination") else owner
    if kind.startswith("pause"):
        target.pause()
        time.sleep(1.5)
        target.resume()
    else:
        target.kill()
        time.sleep(0 if kind.startswith("restart") else 1.2)
        target.start()
    move.communicate()
    wait_until_healthy(cluster.directory)


def restart_owner_gracefully(account: Account) -> str:
    """Returns the name of the restarted server."""
    owner = account.cluster.get_server(account.get_owner())
    owner.terminate()
    owner.start()
    wait_until_healthy(account.cluster.directory)
    return owner.name


def read_rows(account: Account, kind: str) -> dict[str, list[tuple[int, int]]]:
    rows: dict[str, list[tuple[int, int]]] = {}
    for token, row_id, value in account.execute(f"SELECT token, id, value FROM checking.{kind}"):
        rows.setdefault(token, []).append((row_id, value))
    return rows


def test_session_histories(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(gateway_count=1)
    account = cluster.create_account(server="s0")
    create_schema(account)
    wait_until_healthy(cluster.directory)
    follower = cluster.spawn("log", "show", f"{account.name}/checking", "--follow", "--json")
    followed_log: list[Any] = []
    threading.Thread(
        target=lambda: followed_log.extend(map(json.loads, follower.stdout)), daemon=True
    ).start()

    servers = itertools.cycle(server.name for server in cluster.servers)
    clients = [
        Client(account, member, kind) for kind in [*WRITE_KINDS, "snapshot", "temporary_table"]
        for member in [GATEWAY, next(servers)]
    ] + [Client(account, GATEWAY, "ddl")]
    generator, faults = random.Random(1), []
    with run_clients(clients):
        for _ in range(int(os.environ.get("TENANTDB_HISTORY_ROUNDS", 1))):
            for _ in range(21):
                account.move_to(next(servers))
                time.sleep(generator.uniform(0, 0.1))
            for kind in FAULT_KINDS:
                wait_until_healthy(cluster.directory)
                start = time.monotonic()
                member = None
                if kind == "terminate_owner":
                    member = restart_owner_gracefully(account)
                else:
                    inject_fault(account, kind, generator)
                wait_for_progress(clients)
                faults.append(Fault(start, time.monotonic(), member))

    logs = {database: account.read_change_log(database) for database in ["checking", "savings"]}
    wait_until(lambda: len(followed_log) >= len(logs["checking"]), "the follower has caught up")
    record = Record(
        history=[operation for client in clients for operation in client.history],
        faults=faults,
        rows={kind: read_rows(account, kind) for kind in WRITE_KINDS},
        balances=[account.execute(f"SELECT amount FROM {name}.balance")[0][0] for name in logs],
        logs=logs, followed_log=list(followed_log),
    )
    print("operations by error:", Counter(operation.error for operation in record.history))
    violations = find_violations(record)
    assert not violations, "\n".join(violations[:20])
    assert account.verify()["match"]
    check_planted_violations(record)
