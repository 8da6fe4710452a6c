"""Runs the statements of one seed on both servers."""

import re
from collections import Counter
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import takewhile
from pathlib import Path
from random import Random
from typing import Iterator, Optional

from differential.arbiter import get_verdict, run_on_copy
from differential.known_differences import explain_difference
from differential.outcome import Outcome, find_difference, run_statement
from differential.prepared import run_prepared
from differential.queries import QueryGenerator
from differential.relations import RelationGenerator
from differential.schema import Table, generate_collation, generate_table
from differential.statement import SCAN_MARKER, Statement
from differential.writes import WriteGenerator, check_definition
from harness.sql import Connection, open_connection

OVERFLOW_ERROR = 1690
# MySQL gets a copy of MariaDB's tables, so it cannot judge a write or the rows after one.
NOT_ASKED = "MySQL was not asked"
TABLE_COUNT = 3
STATEMENTS_PER_SEED = 500
TABLE_REFERENCE = re.compile(r"(FROM|JOIN) \(?t\d( a\d+)?")
WITHOUT_REWRITES = (
    "SET STATEMENT join_cache_level = 0, optimizer_switch = 'semijoin=off,materialization=off,"
    "derived_merge=off,derived_with_keys=off,subquery_cache=off,exists_to_in=off,"
    "index_condition_pushdown=off,condition_pushdown_for_derived=off,table_elimination=off,"
    "split_materialized=off' FOR "
)


@dataclass(frozen=True)
class Endpoint:
    """A login on a loopback port that may create databases."""

    port: int
    user: str
    password: str

    def connect(self, database: Optional[str] = None) -> Connection:
        return open_connection(self.port, self.user, self.password, database, conv={},
                               use_unicode=False, charset="utf8mb4")


@dataclass(frozen=True)
class Mismatch:
    statement: Statement
    expected: Outcome
    actual: Outcome
    description: str


@dataclass(frozen=True)
class Difference:
    seed: int
    statement_index: int
    category: str
    sql: str
    description: str  # MariaDB's side first.
    verdict: str

    def __str__(self) -> str:
        location = f"seed {self.seed} statement {self.statement_index}"
        return f"{location}: {self.sql}\n  {self.description} ({self.verdict})"


@dataclass
class Report:
    statement_counts: Counter[str] = field(default_factory=Counter)  # By category.
    error_count: int = 0  # Statements that MariaDB rejected.
    row_count: int = 0
    known_differences: list[Difference] = field(default_factory=list)  # By rule, as `category`.
    differences: list[Difference] = field(default_factory=list)

    def merge(self, other: "Report") -> None:
        self.statement_counts += other.statement_counts
        self.error_count += other.error_count
        self.row_count += other.row_count
        self.known_differences += other.known_differences
        self.differences += other.differences


def generate_statements(seed: int) -> Iterator[Statement]:
    """Later statements depend on whether the caller has called each `on_success`."""
    random = Random(seed)
    collation = generate_collation(random)
    tables: list[Table] = []
    queries = QueryGenerator(random, tables)
    writes = WriteGenerator(random, tables)
    yield Statement("SET time_zone = '+00:00', timestamp = 1700000000.25", "session")
    for number in range(TABLE_COUNT):
        table, sql = generate_table(random, f"t{number}", collation)
        tables.append(table)
        yield Statement(sql, "create", checks=(check_definition(table),))
        yield writes.generate_initial_rows(table)
    relations = RelationGenerator(random)
    yield from relations.generate_tables(collation)
    generators = (queries.generate, writes.generate, relations.generate)
    for generate in random.choices(generators, (15, 4, 1), k=STATEMENTS_PER_SEED):
        yield generate()


class SeedRunner:
    def __init__(self, seed: int, oracle: Connection, subject: Connection,
                 mysql_socket: Optional[Path] = None, is_prepared: bool = False) -> None:
        self._seed = seed
        self._oracle = oracle
        self._subject = subject
        self._mysql_socket = mysql_socket
        self._run_sql = run_prepared if is_prepared else run_statement
        self.report = Report()

    def run(self) -> None:
        """Stops at a difference in a write, after which the servers' states may differ."""
        for index, statement in enumerate(generate_statements(self._seed)):
            self.report.statement_counts[statement.category] += 1
            for step in (statement, *statement.checks):
                mismatch, rule = self._classify_mismatch(step)
                if mismatch is None:
                    continue
                shown = statement if statement.checks else mismatch.statement
                differences = self.report.known_differences if rule else self.report.differences
                differences.append(Difference(
                    self._seed, index, rule or shown.category, shown.sql, mismatch.description,
                    NOT_ASKED if statement.checks else self._ask_mysql(mismatch)))
                if statement.checks and not rule:
                    return

    def _ask_mysql(self, mismatch: Mismatch) -> str:
        """The verdict is evidence for the reader; it never makes a difference pass."""
        statement = mismatch.statement
        if not self._mysql_socket or not statement.sql.startswith(("SELECT", "WITH")):
            return NOT_ASKED
        outcome = run_on_copy(self._mysql_socket, self._oracle,
                              lambda copy: self._run_sql(copy, statement.sql))
        return get_verdict(statement, outcome, mismatch.expected, mismatch.actual)

    def _classify_mismatch(self, statement: Statement) -> tuple[Optional[Mismatch], Optional[str]]:
        """Returns the mismatch, if any, and the name of the rule that explains it, if any."""
        mismatch = self._find_mismatch(statement)
        if mismatch and statement.list_reductions:
            reductions = statement.list_reductions()
            mismatch = self._find_mismatch(*reductions) or mismatch
            if self._has_optional_overflow(mismatch, reductions):
                return mismatch, "operand that need not be evaluated"
        return mismatch, self._explain(mismatch) if mismatch else None

    def _find_mismatch(self, *statements: Statement) -> Optional[Mismatch]:
        for statement in statements:
            expected = self._run_sql(self._oracle,
                                     statement.sql.replace(SCAN_MARKER, "OR RAND() < 0"))
            actual = self._run_sql(self._subject, statement.sql)
            self.report.error_count += expected.error_number is not None
            self.report.row_count += len(expected.rows)
            if statement.on_success and expected.error_number is None:
                statement.on_success()
            if description := find_difference(statement, expected, actual):
                return Mismatch(statement, expected, actual, description)
        return None

    def _has_optional_overflow(self, mismatch: Mismatch, reductions: list[Statement]) -> bool:
        """Whether only one server evaluated an operand that, alone, overflows on both."""
        if {mismatch.expected.error_number, mismatch.actual.error_number} != {None, OVERFLOW_ERROR}:
            return False
        agreeing = takewhile(lambda reduction: reduction is not mismatch.statement, reductions)
        return any(self._run_sql(self._oracle, reduction.sql).error_number == OVERFLOW_ERROR
                   for reduction in agreeing)

    def _explain(self, mismatch: Mismatch) -> Optional[str]:
        """MariaDB's answer can depend on its plan. One that it gives in another plan counts."""
        statement = mismatch.statement
        if statement.sql.startswith(("SELECT", "WITH")):
            without_indexes = TABLE_REFERENCE.sub(r"\g<0> USE INDEX ()", statement.sql)
            alternatives = {
                "MariaDB agrees without rewrites": WITHOUT_REWRITES + statement.sql,
                "MariaDB agrees without indexes": WITHOUT_REWRITES + without_indexes,
                "MariaDB agrees on stored operands": statement.equivalent_sql,
            }
            for explanation, sql in alternatives.items():
                if sql and not find_difference(statement, self._run_sql(self._oracle, sql),
                                               mismatch.actual):
                    return explanation
            if self._run_sql is run_prepared and not find_difference(
                    statement, run_statement(self._oracle, statement.sql), mismatch.actual):
                return "MariaDB agrees in the text protocol"
        return explain_difference(statement, mismatch.expected, mismatch.actual)


@contextmanager
def open_databases(
    oracle: Endpoint, subject: Endpoint, name: str
) -> Iterator[tuple[Connection, Connection]]:
    """Yields a connection to a new, empty database on each server."""
    with oracle.connect() as oracle_connection, subject.connect() as subject_connection:
        connections = (oracle_connection, subject_connection)
        for connection in connections:
            connection.query(f"DROP DATABASE IF EXISTS {name}")
            connection.query(f"CREATE DATABASE {name}")
            connection.select_db(name)
        yield connections
        for connection in connections:
            connection.query(f"DROP DATABASE {name}")


def run_seed(oracle: Endpoint, subject: Endpoint, seed: int,
             mysql_socket: Optional[Path] = None, is_prepared: bool = False) -> Report:
    with open_databases(oracle, subject, f"differential_{seed}") as connections:
        runner = SeedRunner(seed, *connections, mysql_socket, is_prepared)
        try:
            runner.run()
        except Exception as error:
            raise RuntimeError(f"seed {seed} failed: {error}") from error
    return runner.report
