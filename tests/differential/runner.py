"""Runs the statements of one seed on both servers."""

import re
from collections import Counter
from contextlib import closing, contextmanager
from dataclasses import dataclass, field, replace
from itertools import takewhile
from pathlib import Path
from random import Random
from typing import Iterator, Optional

from differential import programs
from differential.arbiter import get_verdict, run_on_copy
from differential.audit import add_audit
from differential.client import Client, Endpoint
from differential.dumps import find_dump_differences
from differential.integrity import find_integrity_errors
from differential.known_differences import explain_difference, is_convertible_mix
from differential.outcome import Outcome, find_difference, run_statement
from differential.prepared import run_prepared
from differential.queries import QueryGenerator
from differential.relations import RelationGenerator
from differential.scenario import ScenarioGenerator
from differential.scenarios import SCENARIOS
from differential.schema import Table, generate_collation, generate_table
from differential.statement import SCAN_MARKER, Statement
from differential.writes import WriteGenerator, check_definition
from harness.sql import Connection

OVERFLOW_ERROR = 1690
# MySQL gets a copy of MariaDB's tables, so it cannot judge a write or the rows after one.
NOT_ASKED = "MySQL was not asked"
TABLE_COUNT = 3
STATEMENTS_PER_SEED = 500
SCENARIO_PROBABILITY = 0.3  # That a template of a scenario follows one of those statements.
TEMPLATES_PER_SCENARIO_SEED = 150
SCENARIO_NAMES = (*(scenario.name for scenario in SCENARIOS), programs.NAME)

StatefulGenerator = ScenarioGenerator | programs.ProgramGenerator
TABLE_REFERENCE = re.compile(r"(FROM|JOIN) \(?(t\d|events)( a\d+)?")
ZERO_DATE_OPERAND = re.compile(r"\w+\.\w+(?= (=|<=>) '0000-00-00')")
WITHOUT_REWRITES = (
    "SET STATEMENT join_cache_level = 0, optimizer_switch = 'semijoin=off,materialization=off,"
    "derived_merge=off,derived_with_keys=off,subquery_cache=off,exists_to_in=off,"
    "index_condition_pushdown=off,condition_pushdown_for_derived=off,table_elimination=off,"
    "split_materialized=off' FOR "
)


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
    dump_count: int = 0  # Final states that were dumped and reloaded.
    known_differences: list[Difference] = field(default_factory=list)  # By rule, as `category`.
    differences: list[Difference] = field(default_factory=list)

    def merge(self, other: "Report") -> None:
        self.statement_counts += other.statement_counts
        self.error_count += other.error_count
        self.row_count += other.row_count
        self.dump_count += other.dump_count
        self.known_differences += other.known_differences
        self.differences += other.differences


def generate_statements(seed: int, scenarios: list[StatefulGenerator],
                        is_audited: bool = False) -> Iterator[Statement]:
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
    relations = RelationGenerator(random, is_audited)
    yield from relations.generate_tables(collation)
    for scenario in scenarios:
        yield from scenario.generate_setup()
    weights = ({writes.generate: 12, relations.generate: 6, writes.generate_buffered_write: 2,
                relations.generate_limited_delete: 1} if is_audited
               else {queries.generate: 15, writes.generate: 4, relations.generate: 1})
    for generate in random.choices(list(weights), list(weights.values()), k=STATEMENTS_PER_SEED):
        yield generate()
        if scenarios and random.random() < SCENARIO_PROBABILITY:
            yield from random.choice(scenarios).generate_statements()
    yield Statement("COMMIT", "session")
    yield Statement("SET autocommit = 1", "session")


def generate_scenario_statements(scenario: StatefulGenerator) -> Iterator[Statement]:
    yield from scenario.generate_setup()
    for _ in range(TEMPLATES_PER_SCENARIO_SEED):
        yield from scenario.generate_statements()


def hide_zero_date_equalities(sql: str) -> str:
    """Keeps MariaDB from substituting the zero date for a column that `sql` also tests for NULL."""
    return ZERO_DATE_OPERAND.sub(
        lambda match: f"COALESCE({match[0]})" if f"{match[0]} IS NULL" in sql else match[0], sql)


class SeedRunner:
    def __init__(self, seed: int, oracle: Client, subject: Client,
                 mysql_socket: Optional[Path] = None) -> None:
        self._seed = seed
        self._oracle = oracle
        self._subject = subject
        self._mysql_socket = mysql_socket
        self.report = Report()

    def run(self, scenario_name: Optional[str] = None, is_audited: bool = False) -> None:
        """Runs every kind of statement, or only those of one scenario.

        With `is_audited` each table has triggers, and the default is to run only writes.
        """
        names = (scenario_name,) if scenario_name or is_audited else SCENARIO_NAMES
        scenarios: list[StatefulGenerator] = [
            ScenarioGenerator(Random(f"{self._seed} {scenario.name}"), scenario,
                              self._oracle.database)
            for scenario in SCENARIOS if scenario.name in names]
        if programs.NAME in names:
            scenarios.append(programs.ProgramGenerator(Random(f"{self._seed} {programs.NAME}")))
        statements = (generate_scenario_statements(scenarios[0]) if scenario_name
                      else generate_statements(self._seed, scenarios, is_audited))
        if self._compare_statements(add_audit(statements, self._oracle) if is_audited
                                    else statements):
            self.report.dump_count += 1
            self.report.differences += [
                Difference(self._seed, self.report.statement_counts.total(), "final state", step,
                           description, NOT_ASKED)
                for step, description in (*find_integrity_errors(self._subject),
                                          *find_dump_differences(self._oracle, self._subject))]
        for scenario in scenarios:
            for statement in scenario.generate_teardown():
                for client in (self._oracle, self._subject):
                    client.get_connection().query(statement.sql)

    def _compare_statements(self, statements: Iterator[Statement]) -> bool:
        """Returns False at a difference in a write, after which the servers' states may differ."""
        for index, statement in enumerate(statements):
            self.report.statement_counts[statement.category] += 1
            for step in (statement, *statement.checks):
                mismatch, rule = self._classify_mismatch(step)
                if mismatch is None:
                    continue
                shown = statement if statement.checks else mismatch.statement
                differences = self.report.known_differences if rule else self.report.differences
                differences.append(Difference(
                    self._seed, index, rule or shown.category, str(shown), mismatch.description,
                    NOT_ASKED if statement.checks else self._ask_mysql(mismatch)))
                if statement.checks and not rule:
                    return False
        return True

    def _ask_mysql(self, mismatch: Mismatch) -> str:
        """The verdict is evidence for the reader; it never makes a difference pass."""
        statement = mismatch.statement
        if not self._mysql_socket or statement.session or not statement.is_repeatable():
            return NOT_ASKED
        run_sql = run_prepared if self._oracle.is_prepared else run_statement
        outcome = run_on_copy(self._mysql_socket, self._oracle.get_connection(),
                              lambda copy: run_sql(copy, statement.sql))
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
            expected = self._oracle.run_statement(
                replace(statement, sql=statement.sql.replace(SCAN_MARKER, "OR RAND() < 0")))
            actual = self._subject.run_statement(statement)
            self.report.error_count += expected.error_number is not None
            self.report.row_count += len(expected.rows)
            if statement.on_success and expected.error_number is None:
                statement.on_success()
            if description := find_difference(statement, expected, actual):
                return Mismatch(statement, expected, actual, description)
        return None

    def _has_optional_overflow(self, mismatch: Mismatch, reductions: list[Statement]) -> bool:
        """Whether only one server evaluated an operand that, alone, overflows on both."""
        # MariaDB evaluates nothing in a statement whose mix of collations it refuses.
        oracle_error = (None if is_convertible_mix(mismatch.expected)
                        else mismatch.expected.error_number)
        if {oracle_error, mismatch.actual.error_number} != {None, OVERFLOW_ERROR}:
            return False
        agreeing = takewhile(lambda reduction: reduction is not mismatch.statement, reductions)
        return any(self._oracle.run_statement(reduction).error_number == OVERFLOW_ERROR
                   for reduction in agreeing)

    def _explain(self, mismatch: Mismatch) -> Optional[str]:
        """MariaDB's answer can depend on its plan. One that it gives in another plan counts."""
        statement = mismatch.statement
        if statement.is_repeatable():
            without_indexes = TABLE_REFERENCE.sub(r"\g<0> USE INDEX ()", statement.sql)
            alternatives = {
                "MariaDB agrees without rewrites": WITHOUT_REWRITES + statement.sql,
                "MariaDB agrees without indexes": WITHOUT_REWRITES + without_indexes,
                "MariaDB agrees on stored operands": statement.equivalent_sql,
                "column that equals the zero date and IS NULL":
                    hide_zero_date_equalities(statement.sql),
            }
            for explanation, sql in alternatives.items():
                if sql and not find_difference(
                        statement, self._oracle.run_statement(replace(statement, sql=sql)),
                        mismatch.actual):
                    return explanation
            connection = self._oracle.get_connection(statement.session)
            if self._oracle.is_prepared and not statement.parameters and not find_difference(
                    statement, run_statement(connection, statement.sql), mismatch.actual):
                return "MariaDB agrees in the text protocol"
        return explain_difference(statement, mismatch.expected, mismatch.actual)


@contextmanager
def open_clients(
    oracle: Endpoint, subject: Endpoint, name: str, is_prepared: bool = False
) -> Iterator[tuple[Client, Client]]:
    """The databases' name starts with the account's, as do the names of the logins made from it."""
    database = f"{subject.user}_{name}"
    with closing(Client(oracle, database, is_prepared)) as oracle_client:
        with closing(Client(subject, database, is_prepared)) as subject_client:
            yield oracle_client, subject_client


@contextmanager
def open_databases(
    oracle: Endpoint, subject: Endpoint, name: str
) -> Iterator[tuple[Connection, Connection]]:
    """Yields a connection to a new, empty database on each server."""
    with open_clients(oracle, subject, name) as (oracle_client, subject_client):
        yield oracle_client.get_connection(), subject_client.get_connection()


def run_seed(oracle: Endpoint, subject: Endpoint, seed: int, mysql_socket: Optional[Path] = None,
             is_prepared: bool = False, scenario_name: Optional[str] = None,
             is_audited: bool = False) -> Report:
    # With a fixed width, the database patterns of one seed match no other seed's databases.
    with open_clients(oracle, subject, f"{seed:09}", is_prepared) as clients:
        runner = SeedRunner(seed, *clients, mysql_socket)
        try:
            runner.run(scenario_name, is_audited)
        except Exception as error:
            raise RuntimeError(f"seed {seed} failed: {error}") from error
    return runner.report
