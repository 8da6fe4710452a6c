"""Generates stored programs, and the statements that run them."""

from dataclasses import dataclass, replace
from itertools import count
from random import Random
from typing import Callable

from differential.statement import Statement

NAME = "programs"
ROUTINE_COUNT = 3
MAX_DEPTH = 3
TYPES = ("INT", "INT", "BIGINT", "TINYINT", "SMALLINT UNSIGNED", "DECIMAL(6,2)", "VARCHAR(9)")
CONDITIONS = ("SQLEXCEPTION", "SQLEXCEPTION", "SQLWARNING", "NOT FOUND", "1062", "1264", "1172",
              "SQLSTATE '23000'", "SQLSTATE '45000'")
TABLES = ("balances", "tallies")


@dataclass(frozen=True)
class Scope:
    """What the statements at one point of a program may use."""

    kind: str  # PROCEDURE, FUNCTION or TRIGGER.
    rank: int  # It calls only routines with a lower number, so every program ends.
    variables: tuple[str, ...] = ()
    constants: tuple[str, ...] = ()
    labels: tuple[str, ...] = ()
    loops: tuple[str, ...] = ()
    cursors: tuple[str, ...] = ()
    is_in_handler: bool = False
    depth: int = 0


class ProgramGenerator:
    """Has the interface of ScenarioGenerator."""

    def __init__(self, random: Random) -> None:
        self._random = random
        self._numbers = count()
        # MariaDB's triggers keep the result type of a function that has been replaced.
        self._result_types = random.choices(TYPES, k=ROUTINE_COUNT)
        self._checks = tuple(Statement(sql, NAME, is_ordered=True, session=NAME) for sql in (
            *(f"SELECT * FROM {table} ORDER BY id" for table in TABLES),
            "SELECT entry FROM trace ORDER BY id", "SELECT CONCAT(@out), @@in_transaction"))

    def generate_setup(self) -> list[Statement]:
        return self._make_statements(
            *(f"CREATE TABLE {table} (id INT PRIMARY KEY, n SMALLINT NOT NULL)"
              " SELECT 1 AS id, 5 AS n UNION SELECT 2, 0" for table in TABLES),
            "CREATE TABLE trace (id SERIAL, entry TEXT)",
            *map(self._generate_function, range(ROUTINE_COUNT)),
            *map(self._generate_procedure, range(ROUTINE_COUNT)),
            self._generate_trigger(), self._generate_event())

    def generate_teardown(self) -> list[Statement]:
        return []

    def generate_statements(self) -> list[Statement]:
        scope = Scope("PROCEDURE", ROUTINE_COUNT)
        rank = self._random.randrange(ROUTINE_COUNT)
        sql = self._choose(
            (1, lambda: self._generate_function(rank)), (2, lambda: self._generate_procedure(rank)),
            (1, self._generate_trigger), (1, lambda: f"DROP TRIGGER IF EXISTS trigger{rank}"),
            (5, lambda: self._generate_call(scope)), (3, lambda: self._generate_write(scope)),
            (2, lambda: f"SELECT function{rank}({self._generate_value(scope)})"),
            (3, lambda: self._generate_block(scope).replace("BEGIN", "BEGIN NOT ATOMIC", 1)))
        first, statement, last = self._make_statements("DELETE FROM trace", sql, "COMMIT")
        # Each function or trigger that a call runs makes MariaDB count the call's rows once more.
        is_call = sql.startswith(("CALL", "BEGIN"))
        return [
            first, replace(statement, checks=self._checks, has_exact_row_count=not is_call), last]

    def _make_statements(self, *texts: str) -> list[Statement]:
        return [Statement(sql, NAME, session=NAME, calls_program=True) for sql in texts]

    def _choose(self, *options: tuple[int, Callable[[], str]]) -> str:
        weights, functions = zip(*options)
        return str(self._random.choices(functions, weights)[0]())

    def _pick(self, *options: str) -> str:
        return self._random.choice(options)

    def _generate_function(self, rank: int) -> str:
        scope = Scope("FUNCTION", rank, ("a",))
        return (f"CREATE OR REPLACE FUNCTION function{rank}(a {self._pick(*TYPES)})"
                f" RETURNS {self._result_types[rank]} BEGIN {self._generate_block(scope)};"
                f" RETURN {self._generate_expression(scope)}; END")

    def _generate_procedure(self, rank: int) -> str:
        return (f"CREATE OR REPLACE PROCEDURE procedure{rank}(a {self._pick(*TYPES)},"
                f" {self._pick('OUT', 'INOUT')} b {self._pick(*TYPES)})"
                f" {self._generate_block(Scope('PROCEDURE', rank, ('a', 'b')))}")

    def _generate_trigger(self) -> str:
        timing, event = self._pick("BEFORE", "AFTER"), self._pick("INSERT", "UPDATE", "DELETE")
        old = ("OLD.id", "OLD.n") if event != "INSERT" else ()
        new = ("NEW.id", "NEW.n") if event != "DELETE" else ()
        scope = Scope("TRIGGER", ROUTINE_COUNT, new[1:] if timing == "BEFORE" else (), (*old, *new))
        return (f"CREATE OR REPLACE TRIGGER trigger{self._random.randrange(ROUTINE_COUNT)}"
                f" {timing} {event} ON balances FOR EACH ROW {self._generate_block(scope)}")

    def _generate_event(self) -> str:
        schedule = self._pick("AT", "EVERY 5 MINUTE STARTS", "EVERY '1-2' YEAR_MONTH STARTS",
                              "EVERY '3 4' DAY_HOUR STARTS", "EVERY 2 WEEK STARTS")
        return (f"CREATE EVENT event0 ON SCHEDULE {schedule} '2037-06-07 08:09:10'"
                f" ON COMPLETION {self._pick('', 'NOT')} PRESERVE {self._pick('ENABLE', 'DISABLE')}"
                f" DO {self._generate_block(Scope('PROCEDURE', ROUTINE_COUNT))}")

    def _generate_value(self, scope: Scope) -> str:
        names = scope.variables + scope.constants
        return self._choose(
            (30 if names else 0, lambda: self._pick(*names)),
            (20, lambda: str(self._random.randrange(6))),
            (3, lambda: self._pick("NULL", "-1", "200", "2.5", "'3'", "40000")))

    def _generate_expression(self, scope: Scope) -> str:
        first, second = self._generate_value(scope), self._generate_value(scope)
        return self._choose(
            (5, lambda: first),
            (5, lambda: f"{first} {self._pick('+', '-', '*')} {second}"),
            (2, lambda: f"{self._pick('COALESCE', 'NULLIF')}({first}, {second})"),
            # After a BEFORE trigger, MariaDB stores a subquery's NULL as 0 in a NOT NULL column.
            (1, lambda: f"(SELECT COUNT(*) FROM {self._pick(*TABLES)} WHERE n > {first})"),
            (scope.rank, lambda: f"function{self._random.randrange(scope.rank)}({first})"))

    def _generate_condition(self, scope: Scope) -> str:
        # The call comes first, because an operand after NULL need not be evaluated.
        return (f"{self._generate_expression(scope)} {self._pick('<', '>', '<>', '<=>')}"
                f" {self._generate_value(scope)}")

    def _generate_block(self, scope: Scope) -> str:
        number = next(self._numbers)
        # In MariaDB, a handler of this block would hide an error of DEFAULT from outer handlers.
        declarations = [f"v{number} {self._pick(*TYPES)} DEFAULT {self._pick(*'012345', 'NULL')}"]
        scope = replace(scope, variables=(*scope.variables, f"v{number}"))
        opening = ""
        # MariaDB confuses a handler's cursor with one of the block that has raised the condition.
        if self._random.random() < 0.3 and not scope.is_in_handler:
            # The values fit every type, because MariaDB skips a row after a failed FETCH.
            declarations.append(f"c{number} CURSOR FOR SELECT n & 63 FROM {self._pick(*TABLES)}"
                                f" WHERE id > {self._generate_value(scope)} ORDER BY id")
            scope = replace(scope, cursors=(*scope.cursors, f"c{number}"))
            opening = f"OPEN c{number}; "
        handler = replace(scope, labels=(), loops=(), is_in_handler=True, depth=scope.depth + 2)
        for condition in dict.fromkeys(self._random.sample(CONDITIONS, self._random.randrange(3))):
            # It comes first, because in MariaDB a function clears its caller's conditions.
            body = self._pick("{}", "BEGIN GET DIAGNOSTICS CONDITION 1 @out = MYSQL_ERRNO; {}; END")
            declarations.append(f"{self._pick('CONTINUE', 'CONTINUE', 'EXIT')} HANDLER FOR"
                                f" {condition} {body.format(self._generate_statement(handler))}")
        return ("BEGIN " + "".join(f"DECLARE {text}; " for text in declarations)
                + f"{opening}{self._generate_list(scope)} END")

    def _generate_list(self, scope: Scope) -> str:
        scope = replace(scope, depth=scope.depth + 1)
        return " ".join(f"{self._generate_statement(scope)};"
                        for _ in range(self._random.randint(1, max(1, 5 - scope.depth))))

    def _generate_loop(self, scope: Scope) -> str:
        number = next(self._numbers)
        label, counter = f"l{number}", f"i{number}"
        body = self._generate_list(replace(
            scope, labels=(*scope.labels, label), loops=(*scope.loops, label),
            constants=(*scope.constants, counter)))
        step = f"SET {counter} = {counter} + 1; IF {counter} > 3 THEN LEAVE {label}; END IF;"
        loop = self._pick(
            f"LOOP {step} {body} END LOOP", f"FOR {counter} IN 1..2 DO {body} END FOR",
            f"WHILE {self._generate_condition(scope)} DO {step} {body} END WHILE",
            f"REPEAT {step} {body} UNTIL {self._generate_condition(scope)} END REPEAT")
        return f"BEGIN DECLARE {counter} INT DEFAULT 0; {label}: {loop}; END"

    def _generate_write(self, scope: Scope) -> str:
        table = self._pick(*TABLES) if scope.kind == "PROCEDURE" else "tallies"
        key, other_key = self._random.randrange(6), self._random.randrange(6)
        # MariaDB locks a statement's tables in advance, so a function finds them in use even if the
        # statement calls it before reading them.
        value = (self._generate_expression(scope) if table == "balances"
                 else self._generate_value(scope))
        return self._pick(
            f"INSERT INTO {table} VALUES ({key}, {value})",
            f"INSERT INTO {table} VALUES ({key}, 1), ({other_key}, {self._generate_value(scope)})",
            f"INSERT IGNORE INTO {table} VALUES ({key}, {self._generate_value(scope)})",
            f"INSERT INTO {table} VALUES ({key}, 2) ON DUPLICATE KEY UPDATE n = {value}",
            f"REPLACE INTO {table} VALUES ({key}, {value})",
            f"UPDATE {table} SET n = {value} WHERE id = {key}",
            f"UPDATE {table} SET n = n + 1 WHERE id > {key}",
            f"DELETE FROM {table} WHERE id IN ({key}, {other_key})")

    def _generate_call(self, scope: Scope) -> str:
        return (f"CALL procedure{self._random.randrange(scope.rank)}"
                f"({self._generate_expression(scope)}, {self._pick('@out', *scope.variables)})")

    def _generate_statement(self, scope: Scope) -> str:
        target = self._pick(*scope.variables)
        # If an assignment to NEW fails, MariaDB leaves NULL or a clipped value in the column.
        value = (f"{self._generate_value(scope)} % 100" if target == "NEW.n"
                 else self._generate_expression(scope))
        nests = int(scope.depth < MAX_DEPTH)
        is_procedure = int(scope.kind == "PROCEDURE")
        return self._choose(
            (10, lambda: f"SET {target} = {value}"),
            (12, lambda: f"INSERT INTO trace (entry) VALUES (CONCAT_WS(' ', {next(self._numbers)},"
                         f" {', '.join(scope.variables + scope.constants)}))"),
            (6, lambda: self._generate_write(scope)),
            (3, lambda: f"SELECT n INTO {scope.variables[-1]} FROM {self._pick(*TABLES)}"
                        f" WHERE id {self._pick('=', '=', '>')} {self._random.randrange(6)}"),
            (4 * nests, lambda: f"IF {self._generate_condition(scope)} THEN"
                                f" {self._generate_list(scope)} ELSE {self._generate_list(scope)}"
                                " END IF"),
            (nests, lambda: f"CASE {self._generate_value(scope)} > 2 WHEN 0 THEN"
                            f" {self._generate_list(scope)} WHEN 1 THEN"
                            f" {self._generate_list(scope)} END CASE"),
            (3 * nests, lambda: self._generate_loop(scope)),
            (3 * nests, lambda: self._generate_block(scope)),
            (len(scope.labels), lambda: f"LEAVE {self._pick(*scope.labels)}"),
            (len(scope.loops), lambda: f"ITERATE {self._pick(*scope.loops)}"),
            (8 * len(scope.cursors),
             lambda: f"FETCH {self._pick(*scope.cursors)} INTO {scope.variables[-1]}"),
            (len(scope.cursors),
             lambda: f"{self._pick('OPEN', 'CLOSE')} {self._pick(*scope.cursors)}"),
            (1, lambda: f"SIGNAL SQLSTATE '{self._pick('45000', '01000', '02000')}'"),
            (4 * scope.is_in_handler, lambda: "RESIGNAL" + self._pick("", " SET TABLE_NAME = 1")),
            (3 * is_procedure, lambda: f"SELECT {', '.join(scope.variables)}"),
            (is_procedure * scope.rank, lambda: self._generate_call(scope)),
            (2 * is_procedure, lambda: self._pick("START TRANSACTION", "COMMIT", "ROLLBACK")),
            (int(scope.kind == "FUNCTION"), lambda: f"RETURN {self._generate_value(scope)}"))
