"""Statements that change rows, tables or the session."""

from dataclasses import replace
from random import Random
from typing import Callable, Optional

from differential.data import NUMERIC_KINDS, Kind, generate_column_value
from differential.expressions import ExpressionGenerator, list_references
from differential.queries import QueryGenerator
from differential.schema import (
    Column, Table, generate_column, generate_default, generate_index_columns,
)
from differential.statement import ISOLATION_LEVELS, SCAN_MARKER, Statement

MAX_ID = 24
SESSION_STATEMENTS = (
    "SET sql_mode = ''", "SET sql_mode = DEFAULT", "SET sql_mode = DEFAULT",
    "SET sql_mode = 'STRICT_ALL_TABLES,NO_UNSIGNED_SUBTRACTION'", "SET time_zone = '+02:00'",
    "SET time_zone = 'Europe/Berlin'",
    "SET time_zone = '+00:00'", "BEGIN", "COMMIT", "ROLLBACK", "SAVEPOINT s", "ROLLBACK TO s",
    "SET autocommit = 0", "SET autocommit = 1",
    *(f"SET SESSION TRANSACTION ISOLATION LEVEL {level}" for level in ISOLATION_LEVELS),
)


def check_rows(table: Table) -> Statement:
    return Statement(f"SELECT * FROM {table.name} ORDER BY id", "rows", is_ordered=True,
                     has_exact_metadata=True)


def check_definition(table: Table) -> Statement:
    return Statement(f"SHOW CREATE TABLE {table.name}", "definition")


def is_unchecked_by_mariadb(old: Column, changed: Column) -> bool:
    """Whether MariaDB may change the column in place, without converting its values."""
    return (old.type.kind is Kind.JSON or changed.type.has_prefix("FLOAT(", "DOUBLE(")
            or (old.type.has_prefix("ENUM") and old.type == changed.type))


class WriteGenerator:
    def __init__(self, random: Random, tables: list[Table]) -> None:
        self._random = random
        self._tables = tables
        self._queries = QueryGenerator(random, tables)
        self._column_count = 10

    def generate(self) -> Statement:
        generators = {
            self._generate_insert: 12, self._generate_update: 10, self._generate_delete: 2,
            self._generate_insert_select: 1, self._generate_join_write: 2,
            self._generate_alteration: 1, self._generate_session_statement: 3,
        }
        generator = self._random.choices(list(generators), list(generators.values()))[0]
        return generator(self._random.choice(self._tables))

    def generate_buffered_write(self) -> Statement:
        """A write that must find all its rows before it changes the first one."""
        table = self._random.choice(self._tables)
        first_id = self._random.randint(1, MAX_ID)
        id_query = f"SELECT id FROM {table.name} WHERE id >= {first_id} ORDER BY id LIMIT 1"
        verb = self._random.choice(("UPDATE", "UPDATE IGNORE"))
        # With a subquery on the target, MariaDB does not check for NULL after a BEFORE trigger, and
        # counts the rows that IGNORE skips as changed.
        columns = [column for column in table.columns if column.is_nullable]
        assignments = (self._generate_assignments(replace(table, columns=columns))
                       if len(columns) > 1 else "id = id")
        update = f"UPDATE {table.name} SET {assignments}"
        return Statement(self._random.choice((
            f"{update} WHERE id IN (SELECT id FROM ({id_query}) AS selected)",
            f"{update} WHERE id = ({id_query})",
            f"{verb} {table.name} SET id = id - 1 WHERE id IN ({first_id}, 0) ORDER BY id",
            f"DELETE FROM {table.name} WHERE id IN (SELECT id FROM ({id_query}) AS selected)",
        )), "buffered write", checks=(check_rows(table),))

    def generate_initial_rows(self, table: Table) -> Statement:
        rows = ", ".join(self._generate_row(table.columns, row_id)
                         for row_id in range(1, self._random.choice((2, 13, 13, 13, 25))))
        return Statement(f"INSERT IGNORE INTO {table.name} VALUES {rows}", "insert",
                         checks=(check_rows(table),))

    def _generate_row(self, columns: list[Column], row_id: int) -> str:
        values = [generate_column_value(self._random, column.type.kind, 0.1) for column in columns]
        return f"({', '.join([str(row_id), *values])})"

    def _generate_assignments(self, table: Table) -> str:
        generator = ExpressionGenerator(self._random, list_references(table, table.name),
                                        converts=False)
        assignments = []
        for column in self._random.sample(table.columns, self._random.randint(1, 2)):
            kind = column.type.kind
            source = generator.pick_reference(*(NUMERIC_KINDS if kind in NUMERIC_KINDS else [kind]))
            values = [generate_column_value(self._random, kind, 0.3)] * 3
            values.append(source.sql if source else "NULL")
            if column.is_nullable or column.default:
                values.append("DEFAULT")
            if kind in NUMERIC_KINDS:
                values += [f"{column.name} + 1", f"{column.name} / 2"]
            elif kind is Kind.TEXT:
                values.append(f"CONCAT({column.name}, 'x')")
            assignments.append(f"{column.name} = {self._random.choice(values)}")
        return ", ".join(assignments)

    def _generate_filter(self, table: Table) -> str:
        if self._random.random() < 0.4:
            return f"id = {self._random.randint(1, MAX_ID)}"
        condition = self._queries.generate_filter(list_references(table, table.name), 0)
        return f"{condition} {SCAN_MARKER}"

    def _generate_insert(self, table: Table) -> Statement:
        columns = self._random.sample(table.columns, self._random.randint(1, len(table.columns)))
        row_count = self._random.choice((1, 1, 2, 3))
        rows = ", ".join(self._generate_row(columns, self._random.randint(1, MAX_ID))
                         for _ in range(row_count))
        max_null_upsert_count = 0
        verb = self._random.choice(("INSERT", "INSERT", "INSERT IGNORE", "REPLACE"))
        names = ", ".join(column.name for column in columns)
        sql = f"{verb} INTO {table.name} (id, {names}) VALUES {rows}"
        if verb == "INSERT" and self._random.random() < 0.5:
            copy = f"{columns[0].name} = VALUES({columns[0].name})"
            assignments = self._random.choice((copy, self._generate_assignments(table)))
            sql += f" ON DUPLICATE KEY UPDATE {assignments}"
            if any(column.is_nullable and column.default and f"{column.name} = " in assignments
                   for column in table.columns):
                max_null_upsert_count = row_count
        return Statement(sql, "insert", checks=(check_rows(table),),
                         max_null_upsert_count=max_null_upsert_count)

    def _generate_update(self, table: Table) -> Statement:
        verb = self._random.choice(("UPDATE", "UPDATE", "UPDATE IGNORE"))
        limit = self._random.choice(("", "", " DESC LIMIT 2"))
        return Statement(
            f"{verb} {table.name} SET {self._generate_assignments(table)} "
            f"WHERE {self._generate_filter(table)} ORDER BY id{limit}",
            "update", checks=(check_rows(table),))

    def _generate_delete(self, table: Table) -> Statement:
        return Statement(
            f"DELETE FROM {table.name} WHERE {self._generate_filter(table)} ORDER BY id LIMIT 3",
            "delete", checks=(check_rows(table),))

    def _generate_insert_select(self, table: Table) -> Statement:
        return Statement(
            f"{self._random.choice(('INSERT', 'INSERT IGNORE', 'REPLACE'))} INTO {table.name} "
            f"SELECT {MAX_ID + 1} - id, {', '.join(column.name for column in table.columns)} "
            f"FROM {table.name} WHERE {self._generate_filter(table)} ORDER BY id LIMIT 3",
            "insert select", checks=(check_rows(table),))

    def _generate_join_write(self, table: Table) -> Statement:
        other = self._random.choice([other for other in self._tables if other is not table])
        column = self._random.choice(table.columns)
        join = (f"{table.name} {self._random.choice(('JOIN', 'LEFT JOIN'))} {other.name} "
                f"ON {other.name}.id = {table.name}.id + 1")
        condition = (f"{table.name}.id = {self._random.randint(1, MAX_ID)} AND "
                     f"{self._queries.generate_filter(list_references(other, other.name), 0)} "
                     f"{SCAN_MARKER}")
        value = generate_column_value(self._random, column.type.kind, 0)
        return Statement(self._random.choice((
            f"UPDATE {join} SET {table.name}.{column.name} = {value} WHERE {condition}",
            f"DELETE {table.name} FROM {join} WHERE {condition}",
        )), "join write", checks=(check_rows(table),))

    def _generate_alteration(self, table: Table) -> Statement:
        self._column_count += 1
        position = self._random.randrange(len(table.columns))
        old = table.columns[position]
        kinds = NUMERIC_KINDS if old.type.kind in NUMERIC_KINDS else (old.type.kind,)
        added = generate_column(self._random, f"c{self._column_count}")
        if added.type.kind is Kind.JSON and not added.default:
            added = replace(added, is_nullable=True)  # Or else the rows would violate its check.
        changed = generate_column(self._random, added.name, self._random.choice(kinds))
        index_name = f"k{self._random.randrange(4)}"
        default = generate_default(self._random, old.type)
        alterations: list[tuple[str, Optional[Callable[[], None]]]] = [
            (f"ADD {added.get_definition()} AFTER {old.name}",
             lambda: table.columns.insert(position + 1, added)),
            (f"ALTER {old.name} SET DEFAULT {default}",
             lambda: table.columns.__setitem__(position, replace(old, default=default))),
            (f"ADD KEY {index_name} ({generate_index_columns(self._random, table)})", None),
            (f"ADD UNIQUE KEY u ({generate_index_columns(self._random, table)})", None),
            (f"DROP KEY {index_name}", None),
            ("DROP KEY u", None),
        ]
        if not is_unchecked_by_mariadb(old, changed):
            alterations.append((f"CHANGE {old.name} {changed.get_definition()}",
                                lambda: table.columns.__setitem__(position, changed)))
        if len(table.columns) > 3:
            alterations.append((f"DROP {old.name}", lambda: table.columns.remove(old)))
        alteration, on_success = self._random.choice(alterations)
        return Statement(f"ALTER TABLE {table.name} {alteration}", "alter", on_success=on_success,
                         checks=(check_definition(table), check_rows(table)))

    def _generate_session_statement(self, _: Table) -> Statement:
        sql = self._random.choice(SESSION_STATEMENTS)
        checked_tables = self._tables if sql.startswith("ROLLBACK") else []
        return Statement(sql, "session", checks=tuple(map(check_rows, checked_tables)))
