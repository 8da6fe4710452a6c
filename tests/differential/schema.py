"""Generated tables. Each has the unique key `id`, which orders rows deterministically."""

from dataclasses import dataclass, field
from random import Random
from typing import Optional

from differential.data import (
    COLLATIONS, ColumnType, Kind, generate_column_type, generate_literal,
)

KIND_WEIGHTS = {
    Kind.INTEGER: 5, Kind.DECIMAL: 2, Kind.DOUBLE: 1, Kind.TEXT: 5, Kind.BINARY: 1,
    Kind.DATETIME: 3, Kind.TIME: 1, Kind.JSON: 1,
}


@dataclass(frozen=True)
class Column:
    name: str
    type: ColumnType
    is_nullable: bool = False
    default: Optional[str] = None

    def get_definition(self) -> str:
        definition = f"{self.name} {self.type.sql} {'NULL' if self.is_nullable else 'NOT NULL'}"
        return f"{definition} DEFAULT {self.default}" if self.default else definition


ID_COLUMN = Column("id", ColumnType(Kind.INTEGER, "INT"))


@dataclass
class Table:
    name: str
    columns: list[Column] = field(default_factory=list)  # Without `id`.


def generate_kind(random: Random) -> Kind:
    return random.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))[0]


def generate_default(random: Random, column_type: ColumnType) -> str:
    if column_type.has_prefix("ENUM", "SET", "VARCHAR(3)", "CHAR", "BINARY"):
        return "'a'"
    if column_type.kind is Kind.DATETIME:
        return random.choice(("'2020-01-01'", "'0000-00-00'"))
    if column_type.kind in (Kind.TIME, Kind.JSON):
        return generate_literal(random, column_type.kind)
    return random.choice(("'0'", "'7'") if column_type.is_large_object else ("0", "1", "'7'"))


def generate_column(random: Random, name: str, kind: Optional[Kind] = None) -> Column:
    column_type = generate_column_type(random, kind or generate_kind(random))
    is_nullable = random.random() < 0.7
    has_default = random.random() < (0.2 if is_nullable else 0.7)
    return Column(name, column_type, is_nullable,
                  generate_default(random, column_type) if has_default else None)


def generate_index_columns(random: Random, table: Table) -> str:
    parts = []
    for column in random.sample(table.columns, min(random.choice((1, 1, 2)), len(table.columns))):
        allows_prefix = column.type.has_prefix("VARCHAR", "CHAR", "VARBINARY")
        has_prefix = column.type.is_large_object or (allows_prefix and random.random() < 0.3)
        direction = " DESC" if random.random() < 0.1 else ""
        parts.append((f"{column.name}(2)" if has_prefix else column.name) + direction)
    return ", ".join(parts)


def generate_collation(random: Random) -> str:
    return random.choice(COLLATIONS)


def generate_table(random: Random, name: str, collation: str) -> tuple[Table, str]:
    """Returns the table and its CREATE TABLE statement."""
    table = Table(name, [generate_column(random, f"c{n}") for n in range(random.randint(4, 8))])
    elements = [f"id INT NOT NULL {random.choice(('PRIMARY KEY', 'PRIMARY KEY', 'UNIQUE'))}"]
    elements += [column.get_definition() for column in table.columns]
    elements += [f"KEY k{number} ({generate_index_columns(random, table)})"
                 for number in range(random.randint(0, 3))]
    if random.random() < 0.25:
        elements.append(f"UNIQUE KEY u ({generate_index_columns(random, table)})")
    return table, f"CREATE TABLE {name} ({', '.join(elements)}) COLLATE {collation}"
