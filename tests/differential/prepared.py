"""Runs a statement through the binary protocol, with some of its literals as parameters."""

import re
import struct
from typing import Any, Optional

import pymysql
from pymysql.constants import COMMAND, FIELD_TYPE, FLAG, SERVER_STATUS
from pymysql.protocol import FieldDescriptorPacket

from differential.outcome import (
    Outcome, Row, combine_outcomes, make_error_outcome, make_result_outcome,
)

LITERAL = r"(?P<literal>'[^'\\]*'|-?\d[\d.e-]*|NULL)(?=[ ,)]|$)"
# Strings come first, so that nothing inside one is replaced.
COMPARED_LITERAL = re.compile(rf"'(?:[^'\\]|\\.)*'|(?P<prefix>[=<>] |LIKE |LIMIT ){LITERAL}")
INSERTED_LITERAL = re.compile(rf"'(?:[^'\\]|\\.)*'|(?P<prefix>= |, |\(){LITERAL}")
NUMBER_FORMATS = {
    FIELD_TYPE.TINY: "b", FIELD_TYPE.SHORT: "h", FIELD_TYPE.YEAR: "h", FIELD_TYPE.INT24: "i",
    FIELD_TYPE.LONG: "i", FIELD_TYPE.LONGLONG: "q", FIELD_TYPE.FLOAT: "f", FIELD_TYPE.DOUBLE: "d",
}
UNSIGNED_PARAMETER = 0x8000
FLOATING_SCALE = 31


def extract_parameters(sql: str) -> tuple[str, list[str]]:
    literals = []

    def replace_literal(match: "re.Match[str]") -> str:
        if not match["literal"]:
            return match[0]
        literals.append(match["literal"])
        return f"{match['prefix']}?"

    pattern = INSERTED_LITERAL if " VALUES (" in sql else COMPARED_LITERAL
    return pattern.sub(replace_literal, sql), literals


def encode_parameter(literal: str) -> tuple[int, bytes]:
    """Returns the type and the value that a driver would send."""
    if literal == "NULL":
        return FIELD_TYPE.NULL, b""
    if literal.startswith("'") or ("." in literal and "e" not in literal):
        text = literal.strip("'").encode()
        field_type = FIELD_TYPE.VAR_STRING if literal.startswith("'") else FIELD_TYPE.NEWDECIMAL
        return field_type, bytes([len(text)]) + text
    if "e" in literal:
        return FIELD_TYPE.DOUBLE, struct.pack("<d", float(literal))
    flag = UNSIGNED_PARAMETER if int(literal) >= 2**63 else 0
    return FIELD_TYPE.LONGLONG | flag, struct.pack("<Q", int(literal) % 2**64)


def encode_parameters(literals: list[str]) -> bytes:
    if not literals:
        return b""
    null_bits = sum(1 << index for index, literal in enumerate(literals) if literal == "NULL")
    types, values = zip(*map(encode_parameter, literals))
    return (null_bits.to_bytes((len(literals) + 7) // 8, "little") + b"\1"
            + struct.pack(f"<{len(types)}H", *types) + b"".join(values))


def decode_value(packet: Any, field: Any) -> bytes:
    """Returns text that is equal for equal values of one type family."""
    if code := NUMBER_FORMATS.get(field.type_code):
        code = code.upper() if field.flags & FLAG.UNSIGNED and code not in "fd" else code
        (number,) = struct.unpack(f"<{code}", packet.read(struct.calcsize(f"<{code}")))
        text = repr(round(number, field.scale) if field.scale < FLOATING_SCALE else number)
        return text.zfill(field.length if field.flags & FLAG.ZEROFILL else 0).encode()
    data = packet.read_length_coded_string()
    if field.type_code == FIELD_TYPE.TIME:
        is_negative, days, hours, *rest = struct.unpack("<BIBBBI", data.ljust(12, b"\0"))
        return b"%s%02d:%02d:%02d.%06d" % (b"-" * is_negative, days * 24 + hours, *rest)
    if field.type_code in (FIELD_TYPE.DATE, FIELD_TYPE.DATETIME, FIELD_TYPE.TIMESTAMP):
        parts = struct.unpack("<HBBBBBI", data.ljust(11, b"\0"))
        return (b"%04d-%02d-%02d %02d:%02d:%02d.%06d" % parts).removesuffix(b" 00:00:00.000000")
    return bytes(data)


def decode_row(packet: Any, fields: list[Any]) -> Row:
    null_bits = int.from_bytes(packet.read(1 + (len(fields) + 9) // 8)[1:], "little") >> 2
    return tuple(None if null_bits >> index & 1 else decode_value(packet, field)
                 for index, field in enumerate(fields))


def read_fields(connection: Any, count: int) -> list[Any]:
    fields = [connection._read_packet(FieldDescriptorPacket) for _ in range(count)]
    if fields:
        connection._read_packet()
    return fields


def read_result(connection: Any) -> tuple[Outcome, int]:
    """Also returns the status flags."""
    header = connection._read_packet()
    column_count = header.read_length_encoded_integer()
    if column_count == 0:
        outcome = Outcome(affected_row_count=header.read_length_encoded_integer())
        header.read_length_encoded_integer()
        return outcome, header.read_uint16()
    fields = read_fields(connection, column_count)
    rows = []
    while not (packet := connection._read_packet()).is_eof_packet():
        rows.append(decode_row(packet, fields))
    return make_result_outcome(fields, tuple(rows)), packet.read_struct("<3xH")[0]


def read_results(connection: Any) -> Outcome:
    outcomes = []
    flags = SERVER_STATUS.SERVER_MORE_RESULTS_EXISTS
    try:
        while flags & SERVER_STATUS.SERVER_MORE_RESULTS_EXISTS:
            outcome, flags = read_result(connection)
            outcomes.append(outcome)
    except pymysql.Error as error:
        outcomes.append(make_error_outcome(error))
    return combine_outcomes(outcomes)


def prepare_statement(connection: Any, sql: str) -> bytes:
    """Returns the statement's id."""
    connection._execute_command(COMMAND.COM_STMT_PREPARE, sql.encode())
    statement_id, column_count, parameter_count = connection._read_packet().read_struct("<x4sHH")
    read_fields(connection, parameter_count)
    read_fields(connection, column_count)
    return bytes(statement_id)


def execute_statement(connection: Any, statement_id: bytes, literals: list[str]) -> Outcome:
    connection._execute_command(
        COMMAND.COM_STMT_EXECUTE,
        struct.pack("<4sBI", statement_id, 0, 1) + encode_parameters(literals))
    return read_results(connection)


def run_prepared(connection: Any, sql: str) -> Outcome:
    has_parameters = sql.startswith(("SELECT", "WITH", "INSERT", "REPLACE", "UPDATE", "DELETE"))
    text, literals = extract_parameters(sql) if has_parameters else (sql, [])
    statement_id: Optional[bytes] = None
    try:
        statement_id = prepare_statement(connection, text)
        return execute_statement(connection, statement_id, literals)
    except pymysql.Error as error:
        return make_error_outcome(error)
    finally:
        if statement_id:
            connection._execute_command(COMMAND.COM_STMT_CLOSE, statement_id)
