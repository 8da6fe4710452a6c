"""What a server answered, and whether two answers agree."""

import math
import unicodedata
from dataclasses import dataclass, replace
from typing import Any, Optional

import pymysql
from pymysql.constants import FIELD_TYPE, FLAG

from differential.statement import Statement
from harness.sql import Connection

BINARY_COLLATION_ID = 63
FIRST_CLIENT_ERROR = 2000
LAST_CLIENT_ERROR = 2999
COMPARED_FLAGS = FLAG.NOT_NULL | FLAG.UNSIGNED | FLAG.ZEROFILL | FLAG.ENUM | FLAG.SET | FLAG.BLOB
TYPE_FAMILIES = {
    FIELD_TYPE.TINY: "integer", FIELD_TYPE.SHORT: "integer", FIELD_TYPE.INT24: "integer",
    FIELD_TYPE.LONG: "integer", FIELD_TYPE.LONGLONG: "integer", FIELD_TYPE.YEAR: "integer",
    FIELD_TYPE.BIT: "bit", FIELD_TYPE.NEWDECIMAL: "decimal", FIELD_TYPE.FLOAT: "float",
    FIELD_TYPE.DOUBLE: "double", FIELD_TYPE.DATE: "date", FIELD_TYPE.TIME: "time",
    FIELD_TYPE.DATETIME: "datetime", FIELD_TYPE.TIMESTAMP: "datetime", FIELD_TYPE.NULL: "null",
}

Row = tuple[Optional[bytes], ...]


@dataclass(frozen=True)
class Outcome:
    error_number: Optional[int] = None
    error_message: str = ""
    affected_row_count: int = 0
    warning_count: int = 0
    type_families: tuple[str, ...] = ()
    metadata: tuple[tuple[int, int, int], ...] = ()  # Type, length and flags.
    rows: tuple[Row, ...] = ()
    later_results: tuple["Outcome", ...] = ()  # A CALL has several.


def get_type_family(field: Any) -> str:
    if field.type_code == FIELD_TYPE.NEWDECIMAL and field.scale == 0:
        return "integer"
    string_family = "binary" if field.charsetnr == BINARY_COLLATION_ID else "text"
    return TYPE_FAMILIES.get(field.type_code, string_family)


def make_error_outcome(error: pymysql.Error) -> Outcome:
    """Raises `error` if it comes from the client, as for a lost connection."""
    if FIRST_CLIENT_ERROR <= error.args[0] <= LAST_CLIENT_ERROR:
        raise error
    return Outcome(*error.args)


def make_result_outcome(
    fields: list[Any], rows: tuple[Row, ...], warning_count: int = 0
) -> Outcome:
    return Outcome(
        type_families=tuple(map(get_type_family, fields)), rows=rows, warning_count=warning_count,
        metadata=tuple((field.type_code, field.length, field.flags & COMPARED_FLAGS)
                       for field in fields))


def run_statement(connection: Connection, sql: str) -> Outcome:
    """`connection` must return undecoded bytes."""
    outcomes = []
    try:
        connection.query(sql.encode())
        outcomes.append(get_current_outcome(connection))
        while connection._result.has_next:  # type: ignore[attr-defined]
            connection.next_result()
            outcomes.append(get_current_outcome(connection))
    except pymysql.Error as error:
        outcomes.append(make_error_outcome(error))
    return combine_outcomes(outcomes)


def combine_outcomes(outcomes: list[Outcome]) -> Outcome:
    return replace(outcomes[0], later_results=tuple(outcomes[1:]))


def get_current_outcome(connection: Connection) -> Outcome:
    result = connection._result  # type: ignore[attr-defined]
    if result.rows is None:
        return Outcome(affected_row_count=result.affected_rows, warning_count=result.warning_count)
    return make_result_outcome(result.fields, result.rows, result.warning_count)


def fold_text(value: bytes) -> bytes:
    """Maps strings that some collation considers equal to the same bytes."""
    letters = unicodedata.normalize("NFKD", value.decode(errors="replace").casefold())
    folded = "".join("?" if ord(letter) > 0xFFFF else letter
                     for letter in letters if not unicodedata.combining(letter))
    return folded.rstrip(" ").replace("ss", "s").encode()


def fold_value(value: Optional[bytes], family: str) -> Optional[bytes]:
    if value and family == "integer":
        return b"%d" % int(value)  # Whether MariaDB keeps ZEROFILL depends on its plan.
    return fold_text(value) if value and family == "text" else value


def normalize_rows(outcome: Outcome, statement: Statement) -> list[Row]:
    rows = list(outcome.rows)
    if statement.is_aggregated:
        rows = [tuple(map(fold_value, row, outcome.type_families)) for row in rows]
    return rows if statement.is_ordered else sorted(rows, key=repr)


def are_rows_equal(left: Row, right: Row, families: tuple[str, ...], is_aggregated: bool) -> bool:
    return left == right or is_aggregated and all(
        first == second or (family == "double" and first and second
                            and math.isclose(float(first), float(second), rel_tol=1e-9))
        for first, second, family in zip(left, right, families))


def find_difference(statement: Statement, expected: Outcome, actual: Outcome) -> Optional[str]:
    if expected.error_number != actual.error_number:
        return (f"error {expected.error_number} {expected.error_message} != "
                f"{actual.error_number} {actual.error_message}")
    # MariaDB counts the rows of an ALTER TABLE only if its algorithm happens to copy them.
    has_exact_count = statement.has_exact_row_count and not statement.sql.startswith("ALTER TABLE")
    if has_exact_count and expected.affected_row_count != actual.affected_row_count:
        return f"affected rows {expected.affected_row_count} != {actual.affected_row_count}"
    if expected.type_families != actual.type_families:
        return f"types {expected.type_families} != {actual.type_families}"
    if statement.has_exact_metadata and expected.metadata != actual.metadata:
        return "metadata " + ", ".join(
            f"{left} != {right}"
            for left, right in zip(expected.metadata, actual.metadata) if left != right)
    if len(expected.rows) != len(actual.rows):
        return f"row count {len(expected.rows)} != {len(actual.rows)}"
    for left, right in zip(normalize_rows(expected, statement), normalize_rows(actual, statement)):
        if not are_rows_equal(left, right, expected.type_families, statement.is_aggregated):
            return f"row {left} != {right}"
    for index, results in enumerate(zip(expected.later_results, actual.later_results), 2):
        if difference := find_difference(statement, *results):
            return f"result {index}: {difference}"
    if len(expected.later_results) != len(actual.later_results):
        return f"later results {len(expected.later_results)} != {len(actual.later_results)}"
    return None
