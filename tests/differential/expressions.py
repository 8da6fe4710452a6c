"""Expands the templates of grammar.py over the columns that are in scope."""

import re
from dataclasses import dataclass
from random import Random
from typing import Iterator, Optional

from differential import grammar
from differential.data import (
    NUMERIC_KINDS, ColumnType, Kind, generate_irregular_literal, generate_literal,
)
from differential.schema import ID_COLUMN, Table

OPERAND_KINDS = {
    "i": (Kind.INTEGER,), "d": (Kind.DECIMAL,), "f": (Kind.DOUBLE,), "n": NUMERIC_KINDS,
    "x": (Kind.INTEGER, Kind.DECIMAL), "s": (Kind.TEXT,), "b": (Kind.BINARY,),
    "t": (Kind.DATETIME,), "h": (Kind.TIME,), "j": (Kind.JSON,),
}


@dataclass(frozen=True)
class Expression:
    sql: str
    operands: tuple["Expression", ...] = ()
    template: str = ""
    pattern: str = ""  # The SQL with {} in place of each operand.

    def walk_bottom_up(self) -> Iterator["Expression"]:
        for operand in self.operands:
            yield from operand.walk_bottom_up()
        yield self


def make_expression(template: str, pattern: str, operands: tuple[Expression, ...]) -> Expression:
    sql = pattern.format(*(operand.sql for operand in operands))
    return Expression(sql, operands, template, pattern)


@dataclass(frozen=True)
class Reference:
    column_name: str
    type: ColumnType

    @property
    def sql(self) -> str:
        """MariaDB's handling of BIT and YEAR in expressions depends on its plan."""
        return f"({self.column_name} + 0)" if self.type.is_bit_or_year else self.column_name


def list_references(table: Table, alias: str) -> list[Reference]:
    return [Reference(f"{alias}.{column.name}", column.type)
            for column in (ID_COLUMN, *table.columns)]


class ExpressionGenerator:
    def __init__(self, random: Random, references: list[Reference], converts: bool = True) -> None:
        """Without `converts`, a predicate of depth 1 raises no warning or error."""
        self._random = random
        self._references = references
        self._converts = converts

    def generate(self, kind: Kind, depth: int, is_typed: bool = False) -> Expression:
        """`is_typed` requires a temporal type, not a string that holds a date or time."""
        if depth <= 0 or self._random.random() < 0.15:
            return self._generate_leaf(kind, is_typed)
        templates = grammar.CONDITIONALS if self._random.random() < 0.1 else grammar.TEMPLATES[kind]
        return self._expand(self._random.choice(templates), depth - 1, kind)

    def generate_predicate(self, depth: int, connective_depth: int = 0) -> Expression:
        if connective_depth > 0 and self._random.random() < 0.5:
            template = self._random.choice(grammar.CONNECTIVES)
            operands = tuple(self.generate_predicate(depth, connective_depth - 1)
                             for _ in range(template.count("{p}")))
            return make_expression(template, template.replace("{p}", "{}"), operands)
        templates = grammar.PREDICATES + (grammar.CONVERTING_PREDICATES if self._converts else ())
        return self._expand(self._random.choice(templates), depth - 1, Kind.INTEGER)

    def pick_reference(self, *kinds: Kind) -> Optional[Reference]:
        candidates = [reference for reference in self._references if reference.type.kind in kinds]
        return self._random.choice(candidates) if candidates else None

    def _generate_leaf(self, kind: Kind, is_typed: bool) -> Expression:
        reference = self.pick_reference(kind)
        if reference and self._random.random() < 0.55:
            return Expression(reference.sql, template=reference.type.sql)
        literal = generate_literal(self._random, kind)
        if is_typed and kind is Kind.TIME:
            return Expression(f"TIME{literal}")
        if is_typed and kind is Kind.DATETIME:
            return Expression(f"{'TIMESTAMP' if ' ' in literal else 'DATE'}{literal}")
        if self._converts and kind is Kind.DATETIME and self._random.random() < 0.15:
            literal = generate_irregular_literal(self._random, kind)
        return Expression(literal)

    def _generate_operand(self, name: str, depth: int, result_kind: Kind) -> Expression:
        if name == "p":
            return self.generate_predicate(depth, min(depth, 1))
        if name == "l":
            return self._generate_leaf(Kind.TEXT, is_typed=False)
        if name == "v":
            return self.generate(result_kind, depth, is_typed=True)
        kind = self._random.choice(OPERAND_KINDS[name.lower()])
        return self.generate(kind, depth, is_typed=name.isupper())

    def _expand(self, template: str, depth: int, result_kind: Kind) -> Expression:
        operands = []

        def fill_placeholder(match: "re.Match[str]") -> str:
            if match[1] in grammar.CONSTANTS:
                return self._random.choice(grammar.CONSTANTS[match[1]])
            operands.append(self._generate_operand(match[1], depth, result_kind))
            return "{}"

        pattern = re.sub(r"\{(\w+)\}", fill_placeholder, template)
        return make_expression(template, pattern, tuple(operands))
