"""Every collation orders, compares and matches as it does on MariaDB."""

import random
from pathlib import Path
from typing import Any

import pytest

from harness import Account, MariaDb
from harness.sql import Connection, get_error_number, query_rows
from harness.tenant import Tenant

# Letters that languages move, the parts of their contractions, and characters without a weight.
SYLLABLES = [
    *"aAbcCdehHiIlLnsvwyzZ -1\t", *"áÁäÄåæçčČďđéèğıİłñöøőřșşšßţüűýžþðăâơĉ",
    *"ийЙеёαά中😀·\u0301\u0306\u00ad",
    "ch", "Ch", "CH", "cH", "ll", "aa", "AA", "Aa", "dž", "lj", "nj", "l·", "и\u0306", "เก", "กเ",
]
# The second bytes of these characters are those of a backslash, a backtick and a backslash.
DOUBLE_BYTE_WORDS = {"big5": b"\xb3\\\xa4`\xa5\\", "gbk": b"\xd5\\\xb0`\xe5\\",
                     "sjis": b"\x95\\\x83`\x94\\"}


def make_words(word_count: int) -> list[str]:
    generator = random.Random(1)
    return ["", *SYLLABLES, *("".join(generator.choices(SYLLABLES, k=generator.randint(2, 3)))
                              for _ in range(word_count))]


def read_results(connection: Connection, collation: str, index_hint: str) -> list[Any]:
    """`index_hint` applies to LIKE, for which MariaDB's own index ranges lose rows."""
    query_rows(connection, f"CREATE OR REPLACE TABLE t (id INT PRIMARY KEY, "
               f"word VARCHAR(20) COLLATE {collation}, KEY (word))")
    query_rows(connection, "INSERT IGNORE INTO t SELECT * FROM words")
    return [query_rows(connection, query) for query in [
        "SELECT id FROM t IGNORE INDEX (word) ORDER BY word, id",
        "SELECT SUM(CRC32(CONCAT(a.id, STRCMP(a.word, b.word), b.id))) FROM t a, t b"
        " WHERE a.id < 99",
        "SELECT UPPER(word), LOWER(word) FROM t WHERE id < 30 ORDER BY id",
        *(f"SELECT id FROM t {index_hint} INDEX (word) WHERE word LIKE '{prefix}%' ORDER BY id"
          for prefix in ["c", "ch", "ç", "a", "aa", "l", "ä", "и", "dž", "b "]),
    ]]


def test_collations_match_mariadb(account: Account, mariadb: MariaDb) -> None:
    with Tenant.create_in_account(account).connect() as actual:
        with Tenant.create_in_mariadb(mariadb).connect() as expected:
            for connection in (actual, expected):
                query_rows(connection, "CREATE TABLE words (id INT, word TEXT)")
                connection.cursor().executemany(
                    "INSERT INTO words VALUES (%s, %s)", list(enumerate(make_words(200))))
            # The four strengths and two paddings share their tables, so a sample covers them.
            names = [row[0] for row in query_rows(actual, "SHOW COLLATION LIKE 'utf8%'")]
            sample = [name for name in names if "uca1400" not in name or name.startswith(
                ("utf8mb4_uca1400_a", "utf8mb4_uca1400_nopad", "utf8mb4_uca1400_czech"))
                or name.startswith("utf8mb4") and name.endswith("nopad_as_cs")]
            assert len(sample) > 90
            assert [name for name in sample if read_results(actual, name, "FORCE")
                    != read_results(expected, name, "IGNORE")] == []
            assert read_results(actual, "utf8mb4_czech_ci", "FORCE") != read_results(
                expected, "utf8mb4_unicode_ci", "IGNORE")
    account.verify()


def read_code_page(connection: Connection, collation: str) -> list[Any]:
    charset = collation.partition("_")[0]
    query_rows(connection, f"CREATE OR REPLACE TABLE t (id INT PRIMARY KEY, "
               f"word VARCHAR(2) COLLATE {collation}, KEY (word))")
    query_rows(connection, "INSERT INTO t VALUES " + ", ".join(
        f"({byte}, x'{byte:02x}41'), ({byte + 256}, x'41{byte:02x}')" for byte in range(256)))
    query_rows(connection, "INSERT INTO t VALUES (512, 'A')")
    return [query_rows(connection, query) for query in [
        "SELECT id, word, HEX(UPPER(word)), HEX(LOWER(word)) FROM t ORDER BY word, id",
        f"SELECT HEX(CONVERT('ąčжαא€ğ' USING {charset}))",
        f"SELECT id FROM t WHERE word LIKE _{charset} x'e825' OR word = 'ab' ORDER BY id",
    ]]


def test_code_pages_match_mariadb(account: Account, mariadb: MariaDb) -> None:
    with Tenant.create_in_account(account).connect() as actual:
        with Tenant.create_in_mariadb(mariadb).connect() as expected:
            names = [row[0] for row in query_rows(actual, "SHOW COLLATION")
                     if not row[0].startswith(("utf8", "ascii", "binary", *DOUBLE_BYTE_WORDS))]
            assert len(names) >= 40
            assert [name for name in names
                    if read_code_page(actual, name) != read_code_page(expected, name)] == []


def test_client_in_a_code_page(tenant: Tenant) -> None:
    with tenant.connect(charset="cp1251") as connection:
        query_rows(connection, "CREATE TABLE товар (имя TEXT DEFAULT 'ёж', a TEXT CHARSET koi8r,"
                   " b TEXT CHARSET latin2, FULLTEXT (a))")
        query_rows(connection, "INSERT INTO товар (a) VALUES ('Синий чайник')")
        assert query_rows(
            connection, "SELECT имя, a FROM товар WHERE MATCH (a) AGAINST ('ЧАЙНИК')"
            " AND a REGEXP '^с' AND имя = 'ЁЖ'") == [("ёж", "Синий чайник")]
        assert get_error_number(connection, "SELECT a = b FROM товар") == 1267
        assert get_error_number(connection, "UPDATE товар SET b = a") == 1366
    assert tenant.execute("SELECT HEX(a), имя FROM товар") == [("F3C9CEC9CA20DEC1CACEC9CB", "ёж")]


def read_double_byte_page(tenant: Tenant, charset: str) -> list[Any]:
    with tenant.connect() as connection:
        return [query_rows(connection, statement) for statement in [
            "SET sql_mode = ''", "CREATE TABLE bytes (n INT)",
            "INSERT INTO bytes VALUES " + ",".join(f"({byte})" for byte in range(256)),
            "CREATE TABLE codes AS SELECT a.n * 256 + b.n AS id FROM bytes a, bytes b",
            f"CREATE TABLE t (id INT PRIMARY KEY, c VARCHAR(2) CHARSET {charset}, KEY (c))",
            "INSERT INTO t SELECT id, CHAR(id) FROM codes WHERE id < 256 OR id >= 32768",
            "DELETE FROM t WHERE CHAR_LENGTH(c) != 1",
            "SELECT id, HEX(c), HEX(CONVERT(c USING utf8mb4)) FROM t ORDER BY id",
            "SELECT id FROM t FORCE INDEX (c) WHERE c > 'A' ORDER BY c, id",
            f"SELECT id, HEX(CONVERT(JSON_UNQUOTE(CONCAT('\"', CHAR(92 USING ascii), 'u',"
            f" LPAD(HEX(id), 4, '0'), '\"')) USING {charset})) FROM codes"
            " WHERE id > 127 AND id NOT BETWEEN 55296 AND 57343 ORDER BY id",
        ]]


@pytest.mark.parametrize("charset", DOUBLE_BYTE_WORDS)
def test_double_byte_tables_match_mariadb(account: Account, mariadb: MariaDb, charset: str) -> None:
    actual = read_double_byte_page(Tenant.create_in_account(account), charset)
    expected = read_double_byte_page(Tenant.create_in_mariadb(mariadb), charset)
    for results in zip(actual, expected):
        assert [pair for pair in zip(*results, strict=True) if pair[0] != pair[1]][:5] == []


@pytest.mark.parametrize("charset", DOUBLE_BYTE_WORDS)
def test_second_byte_is_not_a_delimiter(tenant: Tenant, charset: str, tmp_path: Path) -> None:
    encoded_word = DOUBLE_BYTE_WORDS[charset]
    word = encoded_word.decode(charset)
    name = f"`{word[::2]}`"  # MariaDB misreads a name whose second byte is a backtick.
    (tmp_path / "rows").write_bytes(encoded_word + b"\t" + encoded_word + b"\n")
    with tenant.connect(charset=charset, local_infile=True) as connection:
        query_rows(connection, f"SET NAMES {charset}")
        query_rows(connection, f"CREATE TABLE {name} ({name} TEXT CHARSET {charset}, b TEXT)")
        query_rows(connection, f"INSERT INTO {name} VALUES ('{word}', '{word}')")
        query_rows(connection, f"LOAD DATA LOCAL INFILE '{tmp_path}/rows' INTO TABLE {name}"
                   f" CHARACTER SET {charset}")
        assert query_rows(
            connection, rf"SELECT DISTINCT '{word}\'{word}''', REPLACE({name}, '\\', '/'),"
            rf" TRIM(TRAILING '\\' FROM {name}), REVERSE({name}), LOWER({name}), LENGTH({name})"
            f" FROM {name} WHERE {name} LIKE '{word[0]}_{word[2]}%' AND b = '{word}'",
        ) == [(f"{word}'{word}'", word, word, word[::-1], word, 6)]
    assert tenant.execute(f"SELECT {name}, b FROM {name}") == [(word, word)] * 2
