#!/usr/bin/python3
"""Writes src/sql/types/collation_weights.inc from a MariaDB server's WEIGHT_STRING().

The weights are part of the stored format of every index on a string column. Run this only to add
a table, and check that the existing ones are unchanged.
"""

import argparse
import struct
from pathlib import Path

import pymysql

# Table name: (character set, collation, largest character, bytes per weight).
TABLES = {
    "AsciiGeneral": ("ascii", "ascii_general_ci", 0xFF, 1),
    "Latin1Swedish": ("latin1", "latin1_swedish_ci", 0xFF, 1),
    "Latin1General": ("latin1", "latin1_general_ci", 0xFF, 1),
    "Latin1GeneralCs": ("latin1", "latin1_general_cs", 0xFF, 1),
    "Latin1German1": ("latin1", "latin1_german1_ci", 0xFF, 1),
    "Latin1German2": ("latin1", "latin1_german2_ci", 0xFF, 1),
    "Latin1Danish": ("latin1", "latin1_danish_ci", 0xFF, 1),
    "Latin1Spanish": ("latin1", "latin1_spanish_ci", 0xFF, 1),
    "UnicodeGeneral": ("utf8mb4", "utf8mb4_general_ci", 0x10FFFF, 2),
    "Unicode400": ("utf8mb4", "utf8mb4_unicode_ci", 0x10FFFF, 2),
    "Unicode520": ("utf8mb4", "utf8mb4_unicode_520_ci", 0x10FFFF, 2),
}
OUTPUT_PATH = Path(__file__).resolve().parents[1] / "src/sql/types/collation_weights.inc"
LINE_WIDTH = 100

Cursor = pymysql.cursors.Cursor
Weights = tuple[int, ...]


def get_character_sql(charset: str) -> str:
    if charset == "utf8mb4":
        return "CONVERT(CHAR(seq USING utf32) USING utf8mb4)"
    return f"CHAR(seq USING {charset})"


def fetch_weights(cursor: Cursor, name: str) -> list[Weights]:
    """Returns each character's weights. A character that the server rejects weighs its number."""
    charset, collation, last_character, weight_size = TABLES[name]
    cursor.execute(f"SELECT seq, WEIGHT_STRING({get_character_sql(charset)} COLLATE {collation}) "
                   f"FROM seq_0_to_{last_character}")
    code = "B" if weight_size == 1 else "H"
    return [(character,) if data is None
            else struct.unpack(f">{len(data) // weight_size}{code}", data)
            for character, data in cursor.fetchall()]


def fetch_case_mapping(cursor: Cursor, function: str) -> list[Weights]:
    cursor.execute(f"SELECT ORD(CONVERT({function}({get_character_sql('utf8mb4')} "
                   "COLLATE utf8mb4_general_ci) USING utf32)) FROM seq_0_to_65535")
    return [(row[0],) for row in cursor.fetchall()]


def wrap_items(items: list[str]) -> str:
    lines = [""]
    for item in items:
        if len(lines[-1]) + len(item) >= LINE_WIDTH:
            lines.append("")
        lines[-1] += item + ","
    return "\n".join(lines)


def format_runs(name: str, weights: list[Weights]) -> tuple[str, list[int]]:
    """Encodes `weights` as WeightRun in weight_table.h describes. Also returns the prefixes."""
    pool = [0, 0]  # Offset 0 is the empty prefix, and offset 1 marks an ignorable character.
    prefix_offsets: dict[Weights, int] = {(): 0}
    runs: list[list[int]] = []
    for character, sequence in enumerate(weights):
        prefix = sequence[:-1]
        if prefix not in prefix_offsets:
            prefix_offsets[prefix] = len(pool)
            pool += [len(prefix), *prefix]
        offset, weight = (prefix_offsets[prefix], sequence[-1]) if sequence else (1, 0)
        if character > 128 and runs[-1][2] == offset:
            first, first_weight, _, step = runs[-1]
            if character == first + 1 and weight == first_weight + 1:
                step = runs[-1][3] = 1
            if weight == first_weight + step * (character - first):
                continue
        runs.append([character, weight, offset, 0])
    items = ["{" + ",".join(map(str, run)).removesuffix(",0").removesuffix(",0") + "}"
             for run in runs]
    return f"constexpr WeightRun k{name}Runs[] = {{\n{wrap_items(items)}\n}};\n", pool


def format_table(name: str, weights: list[Weights]) -> str:
    runs, pool = format_runs(name, weights)
    return (f"{runs}constexpr std::uint16_t k{name}Prefixes[] = {{\n"
            f"{wrap_items(list(map(str, pool)))}"
            f"\n}};\nconst WeightTable k{name}{{k{name}Runs, k{name}Prefixes}};\n")


def connect_to_server(description: str) -> "pymysql.Connection[Cursor]":
    """Connects to the server that the command line names."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--socket", required=True, help="Unix socket of a MariaDB 10.11 server")
    parser.add_argument("--user", default="root")
    arguments = parser.parse_args()
    return pymysql.connect(unix_socket=arguments.socket, user=arguments.user, database="mysql",
                           sql_mode="")


def main() -> None:
    with connect_to_server(__doc__).cursor() as cursor:
        tables = [format_table(name, fetch_weights(cursor, name)) for name in TABLES]
        tables.append(format_table("UpperCase", fetch_case_mapping(cursor, "UPPER")))
        tables.append(format_table("LowerCase", fetch_case_mapping(cursor, "LOWER")))
    header = "// Generated by scripts/generate_collation_weights.py. Part of the stored format.\n"
    OUTPUT_PATH.write_text("\n".join([header, *tables]))


if __name__ == "__main__":
    main()
