"""The locks that the reads of stored programs take, and those on the programs themselves."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Iterator, Optional

import pytest

from differential.client import Endpoint
from differential.outcome import run_statement
from harness.sql import Connection, get_error_number, query_rows

LOCK_TIMEOUT = 1205
ROW_QUERY = "SELECT v FROM t WHERE id = 1"
SCHEMA = (
    "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t VALUES (1, 1), (2, 2)",
    "CREATE TABLE log (id INT)", "INSERT INTO log VALUES (2)", "CREATE TABLE results (n INT)",
    "CREATE PROCEDURE accept(n INT) BEGIN END",
)
EXPRESSION_READS = (
    f"SET x = ({ROW_QUERY})", f"SET @x = ({ROW_QUERY})", f"CALL accept(({ROW_QUERY}))",
    f"BEGIN DECLARE y INT DEFAULT ({ROW_QUERY}); END", f"IF ({ROW_QUERY}) THEN SET x = 1; END IF",
    f"CASE ({ROW_QUERY}) WHEN 1 THEN SET x = 1; END CASE",
    f"WHILE NOT ({ROW_QUERY}) DO SET x = 1; END WHILE",
)
QUERY_READS = (f"{ROW_QUERY} INTO x", f"BEGIN DECLARE c CURSOR FOR {ROW_QUERY}; OPEN c; END")
WRITES = ("SET x = 0", "INSERT INTO log VALUES (0)", "UPDATE t SET v = 5 WHERE id = 2",
          "UPDATE log STRAIGHT_JOIN t ON t.id = 2 SET t.v = 5")
# The queries of a data change's programs lock here and not in MariaDB, as docs/ states.
INVOKERS = ("CALL p()", "SELECT f()", "SET @n = f()",
            "BEGIN NOT ATOMIC DECLARE n INT; SET n = f(); END",
            "BEGIN NOT ATOMIC DECLARE n INT; SELECT f() INTO n; END")


@contextmanager
def open_sessions(endpoint: Endpoint, *setup: str) -> Iterator[tuple[Connection, Connection]]:
    with endpoint.connect() as first:
        for statement in ("DROP DATABASE IF EXISTS program_locks", "CREATE DATABASE program_locks",
                          "USE program_locks", *setup):
            first.query(statement)
        with endpoint.connect("program_locks") as second:
            yield first, second


def define_routines(connection: Connection, body: str) -> None:
    connection.query(f"CREATE OR REPLACE PROCEDURE p() BEGIN DECLARE x INT; {body}; END")
    connection.query("CREATE OR REPLACE FUNCTION f() RETURNS INT "
                     f"BEGIN DECLARE x INT; {body}; RETURN 1; END")


def is_blocked(connection: Connection, sql: str) -> bool:
    error_number = run_statement(connection, sql).error_number
    assert error_number in (None, LOCK_TIMEOUT), sql
    return error_number == LOCK_TIMEOUT


def find_row_lock(observer: Connection) -> Optional[str]:
    if is_blocked(observer, f"{ROW_QUERY} LOCK IN SHARE MODE NOWAIT"):
        return "exclusive"
    return "shared" if is_blocked(observer, f"{ROW_QUERY} FOR UPDATE NOWAIT") else None


def list_row_locks(endpoint: Endpoint, level: str, write: str) -> dict[object, Optional[str]]:
    locks: dict[object, Optional[str]] = {}
    with open_sessions(endpoint, *SCHEMA) as (caller, observer):
        caller.query(f"SET SESSION TRANSACTION ISOLATION LEVEL {level}")
        for read in (*EXPRESSION_READS, *QUERY_READS):
            define_routines(caller, f"{read}; {write}")
            is_expression = read in EXPRESSION_READS
            for invoker in (*INVOKERS, *["INSERT INTO results VALUES (f())"] * is_expression):
                caller.query("BEGIN")
                assert not is_blocked(caller, invoker)
                locks[read, invoker] = find_row_lock(observer)
                caller.query("ROLLBACK")
    return locks


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
@pytest.mark.parametrize("write", WRITES)
def test_reads_lock_as_in_mariadb(
    oracle: Endpoint, subject: Endpoint, level: str, write: str
) -> None:
    assert list_row_locks(subject, level, write) == list_row_locks(oracle, level, write)


def list_serializable_waits(endpoint: Endpoint, write: str) -> dict[object, bool]:
    waits: dict[object, bool] = {}
    with open_sessions(endpoint, *SCHEMA) as (caller, holder):
        caller.query("SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE")
        caller.query("SET innodb_lock_wait_timeout = 0")
        holder.query("BEGIN")
        holder.query(f"{ROW_QUERY} FOR UPDATE")
        for read in (EXPRESSION_READS[0], *QUERY_READS):
            define_routines(caller, f"{read}; {write}")
            waits |= {(read, invoker): is_blocked(caller, invoker) for invoker in INVOKERS}
    return waits


@pytest.mark.parametrize("write", WRITES)
def test_serializable_reads_in_autocommit_mode_wait_as_in_mariadb(
    oracle: Endpoint, subject: Endpoint, write: str
) -> None:
    assert list_serializable_waits(subject, write) == list_serializable_waits(oracle, write)


INCREMENT = "SELECT n + 1 INTO x FROM counter; UPDATE counter SET n = x"
COUNTER_PROGRAMS = {
    "function": (INCREMENT, ["INSERT INTO issued VALUES (f())"]),
    "query": (f"{INCREMENT}; INSERT INTO issued VALUES (x)", ["SELECT f()"]),
    "views": ("SELECT n + 1 INTO x FROM counter_view; UPDATE counter_view SET n = x; "
              "INSERT INTO issued VALUES (x)", ["SELECT f()"]),
    "maximum": ("SELECT COUNT(*) + 1 INTO x FROM issued; INSERT INTO issued VALUES (x)",
                ["SELECT f()"]),
    "trigger": (INCREMENT, ["INSERT INTO requests VALUES ()"]),
    "transaction": (INCREMENT, ["BEGIN", *["INSERT INTO requests VALUES ()"] * 2, "COMMIT"]),
}


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("name", COUNTER_PROGRAMS)
def test_programs_on_myisam_tables_issue_each_number_once(
    subject: Endpoint, name: str, level: str
) -> None:
    body, statements = COUNTER_PROGRAMS[name]

    def issue_numbers(_index: int) -> None:
        with subject.connect("program_locks") as connection:
            connection.query(f"SET SESSION TRANSACTION ISOLATION LEVEL {level}")
            for statement in statements * 25:
                connection.query(statement)

    with open_sessions(
        subject, "CREATE TABLE counter (n INT) ENGINE MyISAM", "INSERT INTO counter VALUES (0)",
        "CREATE VIEW counter_view AS SELECT n FROM counter",
        "CREATE TABLE issued (n INT) ENGINE MyISAM", "CREATE TABLE requests (id INT)",
        f"CREATE FUNCTION f() RETURNS INT BEGIN DECLARE x INT; {body}; RETURN x; END",
        "CREATE TRIGGER issue AFTER INSERT ON requests FOR EACH ROW "
        "INSERT INTO issued VALUES (f())",
    ) as (connection, _), ThreadPoolExecutor(4) as executor:
        list(executor.map(issue_numbers, range(4)))
        rows = run_statement(connection, "SELECT n FROM issued ORDER BY n").rows
    assert rows == tuple((b"%d" % number,) for number in range(1, max(len(rows), 100) + 1))


ROUTINE_CHANGES = (
    "CREATE OR REPLACE FUNCTION inner_function() RETURNS INT RETURN 1",
    "ALTER FUNCTION inner_function COMMENT 'changed'", "ALTER PROCEDURE p COMMENT 'changed'",
    "DROP FUNCTION inner_function",
)


def list_blocked_changes(endpoint: Endpoint, invoker: str) -> list[bool]:
    with open_sessions(
        endpoint, *SCHEMA, "CREATE FUNCTION inner_function() RETURNS INT RETURN 1",
        "CREATE VIEW numbers AS SELECT inner_function() AS n",
        "CREATE PROCEDURE p() SET @n = (SELECT n FROM numbers)",
        "CREATE FUNCTION f() RETURNS INT BEGIN CALL p(); RETURN inner_function(); END",
        "CREATE TRIGGER call_p AFTER INSERT ON results FOR EACH ROW CALL p()",
    ) as (caller, administrator):
        administrator.query("SET lock_wait_timeout = 0")
        caller.query("BEGIN")
        caller.query(invoker)
        return [is_blocked(administrator, change) for change in ROUTINE_CHANGES]


@pytest.mark.parametrize("invoker", [
    "SELECT f()", "SELECT inner_function() FROM t", "INSERT INTO results VALUES (1)",
    "DELETE FROM results", "SELECT n FROM numbers",
])
def test_reachable_routines_cannot_change_until_the_transaction_ends(
    oracle: Endpoint, subject: Endpoint, invoker: str
) -> None:
    assert list_blocked_changes(subject, invoker) == list_blocked_changes(oracle, invoker)


@pytest.mark.parametrize("invoker", INVOKERS)
def test_procedure_keeps_no_lock_on_a_myisam_row(
    oracle: Endpoint, subject: Endpoint, invoker: str
) -> None:
    for endpoint in (oracle, subject):
        with open_sessions(endpoint, *SCHEMA, "ALTER TABLE t ENGINE=MyISAM") as (caller, writer):
            define_routines(caller, EXPRESSION_READS[0])
            caller.query("BEGIN")
            assert not is_blocked(caller, invoker)
            writer.query("SET innodb_lock_wait_timeout = 0")
            assert not is_blocked(writer, "UPDATE t SET v = 2 WHERE id = 1")


@pytest.mark.parametrize("read", [f"SET x = ({ROW_QUERY})", f"{ROW_QUERY} INTO x"],
                         ids=["subquery", "query"])
def test_transaction_reads_the_newest_myisam_row(
    oracle: Endpoint, subject: Endpoint, read: str
) -> None:
    results = []
    for endpoint in (oracle, subject):
        with open_sessions(endpoint, *SCHEMA, "ALTER TABLE t ENGINE=MyISAM") as (caller, writer):
            define_routines(caller, f"{read}; SET @value = x")
            caller.query("START TRANSACTION WITH CONSISTENT SNAPSHOT")
            writer.query("UPDATE t SET v = 2 WHERE id = 1")
            caller.query("CALL p()")
            results.append(query_rows(caller, "SELECT @value"))
    assert results[1] == results[0]


def test_serializable_read_keeps_no_lock_on_a_myisam_row(
    oracle: Endpoint, subject: Endpoint
) -> None:
    results = []
    for endpoint in (oracle, subject):
        with open_sessions(endpoint, *SCHEMA, "ALTER TABLE t ENGINE=MyISAM") as (reader, writer):
            reader.query("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
            reader.query("BEGIN")
            reader.query(ROW_QUERY)
            writer.query("SET innodb_lock_wait_timeout = 0")
            results.append(is_blocked(writer, "UPDATE t SET v = 2 WHERE id = 1"))
    assert results[1] == results[0]


@pytest.mark.parametrize("first_table", ["t", "m"])
def test_only_innodb_tables_start_and_read_the_snapshot(
    oracle: Endpoint, subject: Endpoint, first_table: str
) -> None:
    queries = ["SELECT * FROM m ORDER BY id", "SELECT COUNT(*) FROM m", "SELECT MAX(n) FROM m",
               "SELECT note FROM m WHERE n = 5", "SELECT n FROM m WHERE id = 1", ROW_QUERY]
    results = []
    for endpoint in (oracle, subject):
        with open_sessions(
            endpoint, *SCHEMA,
            "CREATE TABLE m (id INT PRIMARY KEY, n INT, note TEXT, KEY (n)) ENGINE=MyISAM",
            "INSERT INTO m VALUES (1, 1, 'first')",
        ) as (reader, writer):
            reader.query("SET autocommit = 0")
            reader.query(f"SELECT * FROM {first_table}")
            writer.query("UPDATE m SET n = 5")
            writer.query("UPDATE t SET v = 2 WHERE id = 1")
            rows = [query_rows(reader, query) for query in queries]
            reader.query("INSERT INTO m VALUES (2, 2, 'own')")
            writer.query("INSERT INTO m VALUES (3, 7, 'later')")
            results.append(rows + [query_rows(reader, query) for query in queries])
    assert results[1] == results[0]


def test_explicit_snapshot_covers_the_queries_of_myisam_tables(subject: Endpoint) -> None:
    with open_sessions(subject, *SCHEMA, "ALTER TABLE t ENGINE=MyISAM") as (reader, writer):
        reader.query("START TRANSACTION WITH CONSISTENT SNAPSHOT")
        rows = query_rows(reader, ROW_QUERY)
        writer.query("UPDATE t SET v = 2 WHERE id = 1")
        assert query_rows(reader, ROW_QUERY) == rows


@pytest.mark.parametrize("engine", ["MyISAM", "MEMORY"])
@pytest.mark.parametrize("change", [
    ["TRUNCATE m"], ["ALTER TABLE m MODIFY id BIGINT"], ["ALTER TABLE m ADD KEY (id)"],
    ["CREATE TABLE next LIKE m", "RENAME TABLE m TO previous, next TO m"],
], ids=["truncate", "copy", "index", "swap"])
def test_transaction_reads_a_myisam_table_that_is_newer_than_its_snapshot(
    oracle: Endpoint, subject: Endpoint, engine: str, change: list[str]
) -> None:
    results = []
    for endpoint in (oracle, subject):
        with open_sessions(endpoint, *SCHEMA, f"CREATE TABLE m (id INT) ENGINE={engine}") as (
                reader, writer):
            reader.query("SET autocommit = 0")
            query_rows(reader, ROW_QUERY)
            for statement in (*change, "INSERT INTO m VALUES (1)"):
                writer.query(statement)
            results.append(query_rows(reader, "SELECT * FROM m WHERE id = 1"))
            assert query_rows(reader, "CHECKSUM TABLE m") == query_rows(writer, "CHECKSUM TABLE m")
    assert results[1] == results[0]


def test_myisam_read_leaves_the_isolation_level_open(oracle: Endpoint, subject: Endpoint) -> None:
    results = []
    for endpoint in (oracle, subject):
        with open_sessions(endpoint, *SCHEMA, "CREATE TABLE m (id INT) ENGINE=MyISAM") as (
                reader, writer):
            for statement in ("SET autocommit = 0", "SELECT * FROM m",
                              "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", ROW_QUERY):
                query_rows(reader, statement)
            writer.query("UPDATE t SET v = 2 WHERE id = 1")
            results.append(query_rows(reader, ROW_QUERY))
    assert results[1] == results[0]


@pytest.mark.parametrize("engine", ["MyISAM", "MEMORY", "Aria"])
def test_read_begins_a_transaction_as_in_mariadb(
    oracle: Endpoint, subject: Endpoint, engine: str
) -> None:
    queries = ("SELECT * FROM m", "SELECT * FROM v", "SELECT COUNT(*) INTO @n FROM m",
               "SELECT * FROM m, t", f"SELECT ({ROW_QUERY}) FROM m", "SELECT f() FROM m",
               "SELECT (SELECT id FROM m)", "EXPLAIN SELECT * FROM m", "CALL count_rows()")
    results: list[list[object]] = [[], []]
    for endpoint, states in zip((oracle, subject), results):
        with open_sessions(
            endpoint, *SCHEMA, f"CREATE TABLE m (id INT) ENGINE={engine}",
            "INSERT INTO m VALUES (1), (2)", "CREATE VIEW v AS SELECT * FROM m",
            f"CREATE FUNCTION f() RETURNS INT RETURN ({ROW_QUERY})",
            "CREATE PROCEDURE count_rows() SELECT COUNT(*) INTO @n FROM m", "SET autocommit = 0",
        ) as (reader, writer):
            writer.query("SET lock_wait_timeout = 0")
            for query in queries:
                reader.query("SET TRANSACTION READ ONLY")
                states.append((
                    query, run_statement(reader, query).error_number,
                    query_rows(reader, "SELECT @@in_transaction"),
                    is_blocked(writer, "ALTER TABLE m COMMENT ''"),
                    run_statement(reader, "DELETE FROM log").error_number))
                reader.query("ROLLBACK")
    assert results[1] == results[0]


def test_skipped_subquery_starts_no_snapshot(oracle: Endpoint, subject: Endpoint) -> None:
    bodies = [f"RETURN {expression}" for expression in (
        f"IF(flag, ({ROW_QUERY}), 0)", f"IF(flag, 0, ({ROW_QUERY}))", f"IF(0, ({ROW_QUERY}), 0)",
        f"COALESCE(flag, ({ROW_QUERY}))", f"CASE WHEN flag THEN ({ROW_QUERY}) END",
        "flag AND EXISTS (SELECT * FROM t)", "NOT flag OR 1 IN (SELECT v FROM t)",
        "IF(flag, (SELECT MAX(id) FROM t), (SELECT MAX(id) FROM m))",
        "IF(flag, (SELECT v FROM t UNION SELECT v FROM t LIMIT 1), 0)",
        "IF(flag, (SELECT COUNT(*) FROM t WHERE EXISTS (SELECT * FROM log WHERE id = t.v)), 0)",
        f"(SELECT IF(flag, ({ROW_QUERY}), 0) FROM m)", "flag IN (SELECT v FROM t)",
        "EXISTS (SELECT 1 UNION ALL SELECT v FROM t WHERE id = 1)")]
    bodies += [f"BEGIN {statement}; RETURN 1; END" for statement in (
        f"SET flag = IF(flag, ({ROW_QUERY}), 0)", f"SET @n = IF(flag, ({ROW_QUERY}), 0)",
        f"IF flag AND ({ROW_QUERY}) THEN SET flag = 1; END IF",
        f"SELECT IF(flag, ({ROW_QUERY}), 0) INTO flag")]
    results: list[list[object]] = [[], []]
    for endpoint, values in zip((oracle, subject), results):
        with open_sessions(endpoint, *SCHEMA, "CREATE TABLE m (id INT) ENGINE=MyISAM",
                           "INSERT INTO m VALUES (1)") as (reader, writer):
            for body in bodies:
                reader.query(f"CREATE OR REPLACE FUNCTION f(flag INT) RETURNS INT {body}")
                reader.query("BEGIN")
                query_rows(reader, "SELECT f(0)")
                writer.query("UPDATE t SET v = v + 1 WHERE id = 2")
                values.append((body, query_rows(reader, "SELECT v FROM t WHERE id = 2")))
                reader.query("COMMIT")
    assert results[1] == results[0]


@pytest.mark.parametrize("expressions", [
    pytest.param([f"operand {symbol} {{}}" for symbol in "+ - * / DIV % | & ^ << >>".split()],
                 id="operators"),
    pytest.param(["POW(operand, {})"], id="function", marks=pytest.mark.xfail(
        strict=True, reason="journal/bugs/subquery_after_null_starts_no_snapshot.md"))])
def test_subquery_after_null_starts_the_snapshot_as_in_mariadb(
    oracle: Endpoint, subject: Endpoint, expressions: list[str]
) -> None:
    results: list[list[object]] = [[], []]
    for endpoint, values in zip((oracle, subject), results):
        with open_sessions(endpoint, *SCHEMA) as (reader, writer):
            for type_name in ("INT", "DECIMAL(9, 2)", "DOUBLE", "TEXT"):
                for expression in expressions:
                    reader.query(f"CREATE OR REPLACE FUNCTION f(operand {type_name}) RETURNS DOUBLE"
                                 f" RETURN {expression.format(f'({ROW_QUERY})')}")
                    reader.query("BEGIN")
                    null_rows = query_rows(reader, "SELECT f(NULL)")
                    writer.query("UPDATE t SET v = v + 1 WHERE id = 2")
                    values.append((type_name, expression, null_rows,
                                   query_rows(reader, "SELECT v, f(6) FROM t WHERE id = 2")))
                    reader.query("COMMIT")
    assert results[1] == results[0]


def test_integer_division_evaluates_a_subquery_after_null_as_in_mariadb(
    oracle: Endpoint, subject: Endpoint
) -> None:
    values = {"INT": "1", "YEAR": "2020", "BIT(8)": "1", "ENUM('a')": "'a'", "SET('a')": "'a'",
              "DATE": "'2020-01-01'", "TIME": "'01:00'", "DATETIME": "'2020-01-01'",
              "TIMESTAMP NULL": "'2020-01-01'"}
    results: list[list[object]] = [[], []]
    for endpoint, errors in zip((oracle, subject), results):
        with open_sessions(endpoint, *SCHEMA) as (reader, _):
            for type_name, value in values.items():
                reader.query(f"CREATE OR REPLACE TABLE operands (n INT, operand {type_name})")
                reader.query(f"INSERT INTO operands VALUES (1, NULL), (NULL, {value})")
                for query in (
                    "SELECT operand DIV (SELECT n FROM operands) FROM operands WHERE n = 1",
                    "SELECT n DIV (SELECT operand FROM operands) FROM operands WHERE n IS NULL",
                ):
                    errors.append((type_name, query, get_error_number(reader, query)))
    assert results[1] == results[0]
