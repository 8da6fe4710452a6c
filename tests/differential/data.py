"""Column types, and literals that favour boundaries and collisions."""

from dataclasses import dataclass
from enum import Enum
from random import Random


class Kind(Enum):
    INTEGER = "integer"
    DECIMAL = "decimal"
    DOUBLE = "double"
    TEXT = "text"
    BINARY = "binary"
    DATETIME = "datetime"
    TIME = "time"
    JSON = "json"


NUMERIC_KINDS = (Kind.INTEGER, Kind.DECIMAL, Kind.DOUBLE)

COLLATIONS = (
    "utf8mb4_general_ci", "utf8mb4_general_ci", "utf8mb4_unicode_ci", "utf8mb4_unicode_520_ci",
    "utf8mb4_bin", "utf8mb3_general_ci", "latin1_swedish_ci", "latin1_bin",
)

COLUMN_TYPES = {
    Kind.INTEGER: (
        "TINYINT", "TINYINT UNSIGNED", "TINYINT(1)", "SMALLINT", "MEDIUMINT UNSIGNED", "INT", "INT",
        "INT UNSIGNED", "BIGINT", "BIGINT(20) UNSIGNED", "INT(5) ZEROFILL", "YEAR", "BIT(10)",
    ),
    Kind.DECIMAL: ("DECIMAL(10,2)", "DECIMAL(5,0)", "DECIMAL(26,8)", "DECIMAL(6,3) UNSIGNED"),
    Kind.DOUBLE: ("DOUBLE", "DOUBLE", "FLOAT", "DOUBLE(10,2)", "FLOAT(7,3)"),
    Kind.TEXT: (
        "VARCHAR(20)", "VARCHAR(20)", "VARCHAR(3)", "CHAR(5)", "TEXT", "TINYTEXT", "LONGTEXT",
        "ENUM('b','a','abc','10')", "SET('a','b','abc')",
    ),
    Kind.BINARY: ("VARBINARY(10)", "BINARY(3)", "BLOB"),
    Kind.DATETIME: ("DATE", "DATETIME", "DATETIME", "DATETIME(3)", "TIMESTAMP", "TIMESTAMP(6)"),
    Kind.TIME: ("TIME", "TIME(2)"),
    Kind.JSON: ("JSON",),
}

INTEGERS = (
    127, 128, -128, 255, 256, 1000, 2020, 32767, 65536, 2**31 - 1, 2**31, -2**31, 2**32,
    2**53 + 1, 2**63 - 1, -2**63 + 1, 2**63, 2**64 - 1,
)
DECIMALS = (
    "0.0", "0.5", "1.0", "1.5", "2.5", "-1.5", "-0.25", "0.1", "1.005", "99.999", "1234.5678",
    "99999999.99", "0.000001", "123456789012345678.12345678",
)
DOUBLES = ("0e0", "1e0", "2.5e0", "-1.5e0", "0.1e0", "1e3", "1.25e-3", "123456.789e0", "1e15")
WORDS = (
    "", " ", "a", "A", "a ", "b", "B", "ab", "abc", "ABC", "Abc ", " abc", "a,b", "b,abc", "a_c",
    "a%", "a\\tb", "é", "É", "e", "ß", "ss", "Ä", "z", "hello world", "O\\'Neil", "a.b.c",
    "the quick brown fox jumps", "0", "1", "10", "-2", "1.5", "12abc", " 7", "1e2",
)
NON_LATIN_WORDS = ("Привет", "日本語", "🍮", "🍺x")
BYTES = ("", "61", "41", "6120", "6100", "616263", "00", "FF", "C3A9", "3130")
DATES = (
    "2020-01-01", "2020-01-31", "2020-02-29", "2021-01-03", "2019-12-30", "2024-12-31",
    "1999-12-31", "2038-01-18", "1970-01-02", "1000-01-01", "9999-12-31", "0000-00-00",
)
IRREGULAR_DATES = (
    "2021-02-30", "2020-00-10", "2020-1-2", "20200102", "20-01-02", "2020/01/02 3:4:5", "",
    "2020-01-02T10:20:30", "2020-01-02 10:20", "2020-13-01", "abc", "2020-01-02 x",
)
TIMES_OF_DAY = ("00:00:00", "10:20:30", "23:59:59", "12:00:00.5", "03:04:05.123456")
DURATIONS = ("-01:30:00", "100:00:00", "838:59:59")
IRREGULAR_TIMES = ("10:20", "102030", "5", "1 02:03:04", "900:00:00", "10:70:00", "abc")
DOCUMENTS = (
    '{"a": 1, "b": [1, 2, {"c": "x"}]}', '{"a":"abc","b":null,"c":true}', '[1, 2.50, "é", [3]]',
    '{"a": {"a": -1.5, "b": "10"}}', "[]", "{}", '"abc"', "1", "null", '["a","ab"]',
)


@dataclass(frozen=True)
class ColumnType:
    kind: Kind
    sql: str

    def has_prefix(self, *prefixes: str) -> bool:
        return self.sql.startswith(prefixes)

    @property
    def is_bit_or_year(self) -> bool:
        return self.has_prefix("BIT", "YEAR")

    @property
    def is_large_object(self) -> bool:
        return self.has_prefix("TEXT", "TINYTEXT", "LONGTEXT", "BLOB", "JSON")


def generate_column_type(random: Random, kind: Kind) -> ColumnType:
    return ColumnType(kind, random.choice(COLUMN_TYPES[kind]))


def generate_datetime_text(random: Random) -> str:
    date = random.choice(DATES)
    has_time = random.random() < 0.6 and not date.startswith("0000")
    # MariaDB stores the fraction of a TIMESTAMP that is out of range.
    times = TIMES_OF_DAY[:3] if date.startswith(("1000", "9999")) else TIMES_OF_DAY
    return f"{date} {random.choice(times)}" if has_time else date


def generate_literal(random: Random, kind: Kind, is_latin: bool = True) -> str:
    """Returns a well-formed literal. Temporal values are strings, as applications send them."""
    if kind is Kind.INTEGER:
        return str(random.choice(INTEGERS) if random.random() < 0.15 else random.randint(-2, 10))
    if kind is Kind.DECIMAL:
        return random.choice(DECIMALS)
    if kind is Kind.DOUBLE:
        return random.choice(DOUBLES)
    if kind is Kind.TEXT:
        return f"'{random.choice(WORDS if is_latin else WORDS + NON_LATIN_WORDS)}'"
    if kind is Kind.BINARY:
        return f"x'{random.choice(BYTES)}'"
    if kind is Kind.DATETIME:
        return f"'{generate_datetime_text(random)}'"
    if kind is Kind.TIME:
        return f"'{random.choice(TIMES_OF_DAY + DURATIONS)}'"
    return f"'{random.choice(DOCUMENTS)}'"


def generate_irregular_literal(random: Random, kind: Kind) -> str:
    """Returns a literal that needs a conversion to become a value of `kind`, or is invalid."""
    if kind is Kind.DATETIME:
        return random.choice([f"'{random.choice(IRREGULAR_DATES)}'"] * 4 + ["20200102", "0"])
    if kind is Kind.TIME:
        return random.choice([f"'{random.choice(IRREGULAR_TIMES)}'"] * 4 + ["102030", "0"])
    if kind is Kind.JSON:
        return random.choice(("'{'", "'abc'", "''", "'[1,]'"))
    return generate_literal(random, random.choice((*NUMERIC_KINDS, Kind.TEXT)), is_latin=False)


def generate_column_value(random: Random, kind: Kind, irregular_fraction: float) -> str:
    draw = random.random()
    if draw < 0.1:
        return "NULL"
    if draw < 0.1 + irregular_fraction:
        return generate_irregular_literal(random, kind)
    return generate_literal(random, kind, is_latin=False)
