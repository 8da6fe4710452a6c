"""Two sessions run one interleaving on both servers; results and lock waits must agree."""

import select
from contextlib import ExitStack
from typing import Any, Optional

import pymysql
import pytest
from pymysql.constants import COMMAND

from differential.client import Endpoint

# A step that is not expected to block may take any time, so this cannot fail a slow machine.
BLOCKING_SECONDS = 0.25
SETUP = (
    "CREATE TABLE t (id INT PRIMARY KEY, k INT, u INT, v INT, KEY (k), UNIQUE (u))",
    "INSERT INTO t VALUES (10, 10, 10, 0), (20, 20, 20, 0), (30, 30, 30, 0), (40, 40, 40, 0)",
    "CREATE TABLE child (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES t (id))",
)

# "a" or "b" names the session. After "a!" the statement must block; its result is read before that
# session's next step. Both sessions start inside a transaction.
SCENARIOS = {
    "snapshot starts at the first read": """
        b UPDATE t SET v = 1 WHERE id = 10; b COMMIT; a SELECT v FROM t
        b UPDATE t SET v = 2 WHERE id = 10; a SELECT v FROM t; a COMMIT; a SELECT v FROM t""",
    "session characteristics replace those of the next transaction": """
        a COMMIT; a SET TRANSACTION ISOLATION LEVEL READ COMMITTED, READ ONLY
        a SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ WRITE; a BEGIN
        a SELECT v FROM t WHERE id = 10; b! UPDATE t SET v = 1 WHERE id = 10
        a UPDATE t SET v = 2 WHERE id = 20; a COMMIT""",
    "uncommitted writes are invisible": """
        a UPDATE t SET v = 1; a INSERT INTO t VALUES (5, 5, 5, 5); b SELECT * FROM t
        a ROLLBACK; b SELECT * FROM t""",
    "update reads the latest version": """
        a SELECT v FROM t; b UPDATE t SET v = 5 WHERE id = 10; b COMMIT
        a UPDATE t SET v = v + 1 WHERE id = 10; a SELECT v FROM t""",
    "locking read sees past the snapshot": """
        a SELECT id FROM t; b INSERT INTO t VALUES (15, 15, 15, 0); b COMMIT
        a SELECT id FROM t FOR UPDATE; a SELECT id FROM t
        a UPDATE t SET v = 7; a SELECT * FROM t""",
    "index read after a concurrent key change": """
        a SELECT id FROM t WHERE k = 10; b UPDATE t SET k = 11 WHERE id = 10; b COMMIT
        a UPDATE t SET v = 1 WHERE id = 10; a SELECT id, k, v FROM t WHERE k < 15""",
    "different rows do not conflict": """
        a UPDATE t SET v = 1 WHERE id = 10; b UPDATE t SET v = 2 WHERE id = 20
        a INSERT INTO t VALUES (1, 1, 1, 1); b INSERT INTO t VALUES (2, 2, 2, 2)""",
    "no lost update": """
        a UPDATE t SET v = v + 1 WHERE id = 10; b! UPDATE t SET v = v + 1 WHERE id = 10
        a COMMIT""",
    "waiter rechecks its condition": """
        a UPDATE t SET v = 1 WHERE id = 10; b! DELETE FROM t WHERE id = 10 AND v = 0; a COMMIT""",
    "waiter finds the row deleted": """
        a DELETE FROM t WHERE id = 10; b! UPDATE t SET v = 1 WHERE k = 10; a COMMIT""",
    "shared locks": """
        a SELECT v FROM t WHERE id = 10 LOCK IN SHARE MODE
        b SELECT v FROM t WHERE id = 10 LOCK IN SHARE MODE
        b! UPDATE t SET v = 1 WHERE id = 10; a COMMIT""",
    "duplicate key waits for commit": """
        a INSERT INTO t VALUES (1, 1, 1, 0); b! INSERT INTO t VALUES (2, 2, 1, 0); a COMMIT""",
    "duplicate key waits for rollback": """
        a INSERT INTO t VALUES (1, 1, 1, 0); b! INSERT INTO t VALUES (1, 2, 2, 0); a ROLLBACK""",
    "upserts serialize": """
        a INSERT INTO t VALUES (1, 1, 1, 0) ON DUPLICATE KEY UPDATE v = v + 1
        b! INSERT INTO t VALUES (1, 1, 1, 0) ON DUPLICATE KEY UPDATE v = v + 1; a COMMIT""",
    "locking read waits for an insert": """
        a INSERT INTO t VALUES (15, 15, 15, 0); b! SELECT id FROM t WHERE id < 25 FOR UPDATE
        a COMMIT""",
    "key lookup waits for an insert": """
        a INSERT INTO t VALUES (15, 15, 15, 0); b! SELECT v FROM t WHERE id = 15 FOR UPDATE
        a COMMIT""",
    "deadlock rolls back the lighter transaction": """
        a UPDATE t SET v = 1 WHERE id = 10; a UPDATE t SET v = 1 WHERE id = 30
        b UPDATE t SET v = 2 WHERE id = 20
        a! UPDATE t SET v = 1 WHERE id = 20; b UPDATE t SET v = 2 WHERE id = 10""",
    "nowait and skip locked": """
        a SELECT id FROM t WHERE id = 10 FOR UPDATE
        b SELECT id FROM t WHERE id = 10 FOR UPDATE NOWAIT
        b SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED""",
    "failed statement keeps the transaction": """
        a UPDATE t SET v = 1 WHERE id = 10; a INSERT INTO t VALUES (1, 1, 1, 0), (20, 2, 2, 0)
        b! UPDATE t SET v = v + 1 WHERE id = 10; a COMMIT""",
    "child insert locks the parent": """
        a INSERT INTO child VALUES (1, 10); b! DELETE FROM t WHERE id = 10; a COMMIT""",
    "parent delete blocks the child": """
        a DELETE FROM t WHERE id = 10; b! INSERT INTO child VALUES (1, 10); a COMMIT""",
    "alter table waits for readers": """
        a SELECT id FROM t; b! ALTER TABLE t ADD w INT DEFAULT 3; a COMMIT""",
    "table locks": """
        a LOCK TABLES t WRITE; a UPDATE t SET v = 1; b! SELECT v FROM t; a UNLOCK TABLES""",
    "named locks": """
        a SELECT GET_LOCK('x', 0); b SELECT GET_LOCK('x', 0), RELEASE_LOCK('x')
        b! SELECT GET_LOCK('x', 60); a SELECT RELEASE_LOCK('x')""",
}
# "a?" blocks under REPEATABLE READ only.
GAP_SCENARIOS = {
    "primary key range": """
        a SELECT id FROM t WHERE id BETWEEN 10 AND 20 FOR UPDATE
        b INSERT INTO t VALUES (50, 50, 50, 0); b? INSERT INTO t VALUES (15, 15, 15, 0)
        a COMMIT""",
    "secondary index value": """
        a UPDATE t SET v = 1 WHERE k = 20; b? INSERT INTO t VALUES (50, 20, 50, 0); a COMMIT""",
    "missing row": """
        a SELECT id FROM t WHERE id = 15 FOR UPDATE; b? INSERT INTO t VALUES (15, 15, 15, 0)
        a COMMIT""",
    "missing unique values": """
        a UPDATE t SET v = 1 WHERE u = 15; a DELETE FROM t WHERE id IN (16, 17)
        b? INSERT INTO t VALUES (16, 16, 15, 0); a COMMIT""",
    "rows that a scan rejected": """
        a UPDATE t SET v = 1 WHERE v + id = 10; b? UPDATE t SET v = 2 WHERE id = 30; a COMMIT""",
}


class Session:
    def __init__(self, connection: Any) -> None:
        self._connection = connection
        self._pending_statement: Optional[str] = None
        self.results: list[tuple[str, object]] = []

    def send(self, statement: str) -> None:
        self.receive()
        self._connection._execute_command(COMMAND.COM_QUERY, statement)
        self._pending_statement = statement

    def is_blocked(self) -> bool:
        return not select.select([self._connection._sock], [], [], BLOCKING_SECONDS)[0]

    def receive(self) -> None:
        if self._pending_statement is None:
            return
        result: object
        try:
            result = (self._connection._read_query_result(), self._connection._result.rows)
        except pymysql.Error as error:
            result = error.args[0]
        self.results.append((self._pending_statement, result))
        self._pending_statement = None


def run_scenario(endpoint: Endpoint, scenario: str, level: str) -> dict[str, Any]:
    with ExitStack() as stack:
        administrator = stack.enter_context(endpoint.connect())
        for statement in ("DROP DATABASE IF EXISTS isolation", "CREATE DATABASE isolation",
                          "USE isolation", *SETUP):
            administrator.query(statement)
        sessions = {name: Session(stack.enter_context(endpoint.connect("isolation")))
                    for name in "ab"}
        start = f"SET SESSION TRANSACTION ISOLATION LEVEL {level}"
        steps = (f"a {start}; a BEGIN; b {start}; b BEGIN; {scenario}\n"
                 "a COMMIT; b COMMIT; a SELECT * FROM t; a SELECT * FROM child")
        for step in filter(str.strip, steps.replace("\n", ";").split(";")):
            label, statement = step.split(maxsplit=1)
            session = sessions[label[0]]
            session.send(statement)
            if label.endswith("!") or (label.endswith("?") and level == "REPEATABLE READ"):
                assert session.is_blocked(), f"{step} did not block on port {endpoint.port}"
            else:
                session.receive()
    return {name: session.results for name, session in sessions.items()}


@pytest.mark.parametrize("level", ["REPEATABLE READ", "READ COMMITTED"])
@pytest.mark.parametrize("name", [*SCENARIOS, *GAP_SCENARIOS])
def test_interleaving(oracle: Endpoint, subject: Endpoint, name: str, level: str) -> None:
    scenario = (SCENARIOS | GAP_SCENARIOS)[name]
    expected = run_scenario(oracle, scenario, level)
    assert run_scenario(subject, scenario, level) == expected


def test_missing_lock_wait_is_detected(subject: Endpoint) -> None:
    with pytest.raises(AssertionError, match="did not block"):
        for _ in range(100):  # A loaded machine can make any statement look blocked.
            run_scenario(subject, "a! SELECT 1", "REPEATABLE READ")
