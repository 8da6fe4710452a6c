"""Cases in which SQL engines commonly differ from MySQL. Warning numbers are compared too."""

import pytest

from differential.client import Endpoint
from differential.outcome import find_difference, run_statement
from differential.runner import open_databases
from differential.statement import Statement

# Statements are separated by "; " or by a line break.
CASES = {
    "collations": r"""
        SELECT 'é'='E', 'ß'='ss', '🍮'='🍺', 'a'='a ', 'a\t'<'a', x'61'='a', 'A' REGEXP 'a'
        SELECT 'ß'='ss' COLLATE utf8mb4_unicode_520_ci, '🍮'='🍺' COLLATE utf8mb4_unicode_520_ci
        SELECT 'É' LIKE 'e', 'a_' LIKE 'a\_', 'a%' LIKE 'a|%' ESCAPE '|', _latin1'a' = 'A'
        CREATE TABLE t (g TEXT, u TEXT COLLATE utf8mb4_unicode_ci, l CHAR(5) CHARSET latin1)
        INSERT INTO t VALUES ('abc', 'ABC', 'é')
        SELECT COALESCE(g, '') = 'ABC', HEX(l), l = g FROM t
        SELECT g = u FROM t; SELECT g = u COLLATE utf8mb4_bin FROM t; SELECT l = '日' FROM t
        SELECT COLLATION(CONCAT(g, l)), COERCIBILITY(g), CHARSET(1), COLLATION(CONCAT(g, u)) FROM t
        SELECT 'a' COLLATE latin1_bin; INSERT INTO t (l) VALUES ('日')""",
    "collation of JSON": """
        CREATE TABLE t (b TEXT COLLATE utf8mb4_bin, g TEXT); INSERT INTO t VALUES ('A', 'A')
        SELECT COLLATION(JSON_ARRAY(g, b)), COLLATION(JSON_ARRAY('a', JSON_QUOTE(g))) FROM t
        SELECT JSON_SEARCH(JSON_INSERT('{}', '$.a', b), 'all', 'a') FROM t
        SELECT JSON_UNQUOTE('null') = JSON_TYPE('null'), JSON_TYPE('null') = 'null'
        SELECT JSON_SEARCH('"a"', 'one', b) FROM t
        SELECT COLLATION(JSON_ARRAY(1, b)), COLLATION(JSON_MERGE('1', JSON_ARRAY(b))) FROM t""",
    "string functions": r"""
        SELECT LENGTH('é'), SUBSTR('abc', 0, 2), INSTR('ABC', 'b'), HEX(255), FORMAT(1234.5, 2)
        SELECT PASSWORD('a'), HEX(AES_ENCRYPT('a', 'k')), AES_DECRYPT(AES_ENCRYPT('a', 'k'), 'k')
        SELECT REPLACE('a', '', NULL), REPLACE('a', 'b', NULL), REPLACE(_latin1'a', 'b', NULL)
        SELECT EXPORT_SET(5, 'y', 'n', '', 4), GET_FORMAT(DATETIME, 'USA'), GET_FORMAT(DATE, 'EUR')
        SELECT RAND(1), RAND(42), CHAR(195, 169 USING utf8mb4), 0x41 + 0, b'11' + 0, 0x41 = 65""",
    "padding and members": """
        CREATE TABLE t (c CHAR(3), b BINARY(3), e ENUM('z', 'a'), s SET('x', 'y'))
        INSERT INTO t VALUES ('a ', 'a', 'a', 'y,x'), ('b', 'b', 'z', 2)
        SELECT c, b, e, e + 0, s, s + 0, FIND_IN_SET('y', s) FROM t ORDER BY e
        SELECT MIN(e), MAX(e) FROM t; INSERT INTO t (e) VALUES ('q')""",
    "numbers": """
        SELECT 7/2, 5.5%2, 0.1+0.2=0.3, 18446744073709551615, ~0, 1/3*3, -7%2; SELECT 1/0
        SELECT 9223372036854775807+1; SELECT CAST(0 AS UNSIGNED) - 1; SELECT 'abc'=0, '1'=1, '2'>10
        SELECT CAST(1.5 AS SIGNED), ROUND(2.5e0), ROUND(1234, -2), COALESCE(1, 2.50)
        SELECT IF(1, 1, ~0 + 1), CASE WHEN 1 THEN 1 ELSE ~0 + 1 END, COALESCE(1, ~0 + 1)
        SELECT IF(1, 1/3, 0.00000) * 3000000, COALESCE(1, 2.50) / 3, CONCAT(COALESCE(1, 2.50))
        SELECT 1 UNION SELECT '1'; CREATE TABLE t (i BIGINT, d DECIMAL(20,2), f FLOAT, s TEXT)
        INSERT INTO t VALUES (9223372036854775807, 1.005, 0.1, '10'), (1, 2, 0.2, '9')
        SELECT SUM(i), AVG(i), MIN(d), SUM(f = 0.1), SUM(s > 9) FROM t
        SELECT 1000000000000000.00000000 UNION SELECT ROUND(0.1e0, 3)
        INSERT INTO t (i) VALUES (1/0)""",
    "dates": """
        CREATE TABLE t (d DATE NOT NULL, s TIMESTAMP NULL); INSERT INTO t (d) VALUES ('2020-1-2')
        INSERT INTO t (d) VALUES ('2021-02-30'); SET time_zone = '+02:00'
        INSERT INTO t VALUES ('0000-00-00', '2020-01-01 02:00'); SET time_zone = '+00:00'
        SELECT d, d = '2020-01-02', DATE(d), s FROM t; SELECT d FROM t WHERE d IS NULL
        SELECT d FROM t WHERE d BETWEEN '2020-01-01' AND '2020-02-31'
        SELECT '2021-01-31' + INTERVAL 1 MONTH, CAST('2020-01-02' AS DATE), FROM_UNIXTIME('86400')
        SELECT ADDTIME(TIMESTAMP('2020-00-10'), '1:0'), ADDTIME('2020-01-00 00:00:00', '1:0')
        SELECT '2021-01-03' + INTERVAL 1 DAY + 0, '2021-01-03' + INTERVAL 1 DAY > 20210103
        SELECT ADDTIME('-1:2:3', '0.5') * 1, NULLIF('2021-01-03' + INTERVAL 1 DAY, '') + 0
        SELECT DATE_FORMAT(d, '%U %u %V %v %X %x'), EXTRACT(WEEK FROM d) FROM t
        SET sql_mode = 'TRADITIONAL'; INSERT INTO t (d) VALUES ('0000-00-00')
        INSERT INTO t (d) VALUES ('2020-00-01'); SET sql_mode = 'ALLOW_INVALID_DATES'
        INSERT INTO t (d) VALUES ('2021-02-30'); SELECT d FROM t""",
    "years and bits": """
        CREATE TABLE t (y YEAR, b BIT(1)); INSERT INTO t VALUES (7, 1), (99, 0)
        SELECT y, y = 7, y > '70', y IN (99, 1), b, b = 1, b = TRUE, b = b'1', NOT b FROM t""",
    "assignment": """
        CREATE TABLE t (v VARCHAR(2), i TINYINT NOT NULL); INSERT INTO t VALUES ('abc', 1)
        INSERT INTO t VALUES ('a', 300); INSERT INTO t VALUES ('a', 'x')
        INSERT INTO t (v) VALUES (''); INSERT IGNORE INTO t VALUES ('a', NULL)
        SET sql_mode = ''; INSERT INTO t VALUES ('abc', 300)
        INSERT INTO t (v) VALUES ('b'); INSERT INTO t VALUES ('c   ', '1x'); SELECT * FROM t""",
    "writes": """
        CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a INT, b INT, s TEXT, UNIQUE (s(2)))
        INSERT INTO t (a) VALUES (1), (2); SELECT LAST_INSERT_ID(); UPDATE t SET a = a + 1, b = a
        UPDATE t SET a = a; INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE a = 9
        REPLACE INTO t (id, s) VALUES (2, 'abc'); INSERT INTO t (s) VALUES ('abd'); BEGIN
        INSERT INTO t (id) VALUES (0); ROLLBACK; BEGIN; INSERT INTO t (id) VALUES (0)
        CREATE INDEX a ON t (a); ROLLBACK; SELECT * FROM t; SELECT (SELECT id FROM t)""",
    "upsert that conflicts with two rows": """
        CREATE TABLE t (id INT PRIMARY KEY, s TEXT UNIQUE, n INT)
        INSERT INTO t VALUES (1, 'a', 0), (2, 'b', 0)
        INSERT INTO t VALUES (1, 'b', 0), (1, 'c', 0) ON DUPLICATE KEY UPDATE n = n + 1
        SELECT * FROM t ORDER BY id""",
    "bad operands in strict writes": """
        CREATE TABLE t (id INT PRIMARY KEY, n INT, j JSON); INSERT INTO t VALUES (1, 0, '{}')
        UPDATE t SET n = 1 WHERE n = 'abc'; UPDATE t SET j = JSON_SET('x', '$.a', 1)
        UPDATE t SET n = n / 0; SELECT * FROM t""",
    "alterations": """
        CREATE TABLE t (v VARCHAR(9), f DOUBLE); INSERT INTO t VALUES ('abc ', 1.9)
        ALTER TABLE t MODIFY v VARCHAR(3); ALTER TABLE t ADD j JSON NOT NULL; SELECT * FROM t""",
    "keys": """
        CREATE TABLE t (k VARCHAR(5) PRIMARY KEY, p VARCHAR(5), FOREIGN KEY (p) REFERENCES t (k))
        INSERT INTO t VALUES (NULL, NULL); INSERT INTO t VALUES ('b', 'a'), ('a', NULL)
        INSERT INTO t VALUES ('b', NULL), ('a', NULL); SELECT k FROM t""",
    "syntax": r"""
        SELECT "a", 0x41, '\n', 1--1, 1 /*! +1 */, 1||0, 1|2&0, JSON_ARRAY(TRUE, 1 = 2)""",
}


@pytest.mark.parametrize("name", CASES)
def test_case(oracle: Endpoint, subject: Endpoint, name: str) -> None:
    with open_databases(oracle, subject, "cases") as connections:
        differences = []
        for sql in CASES[name].strip().replace("\n", "; ").split("; "):
            expected, actual = (run_statement(connection, sql) for connection in connections)
            warnings = [
                [row[:2] for row in run_statement(connection, "SHOW WARNINGS").rows]
                if outcome.warning_count else []
                for connection, outcome in zip(connections, (expected, actual))]
            difference = find_difference(Statement(sql, name, is_ordered=True), expected, actual)
            if difference or warnings[0] != warnings[1]:
                differences.append(f"{sql.strip()}: {difference or warnings}")
        assert differences == []


@pytest.mark.parametrize("column", ["id", "u", "k"])
def test_bad_key_constant_fails_a_write_only_if_a_row_matches(
    oracle: Endpoint, subject: Endpoint, column: str
) -> None:
    with open_databases(oracle, subject, "cases") as connections:
        for connection in connections:
            connection.query("CREATE TABLE t (id INT KEY, u INT UNIQUE, k INT, n INT, KEY (k))")
            connection.query("INSERT INTO t VALUES (1, 1, 1, 0), (2, 2, 2, 0), (3, 3, 3, 0)")
            outcomes = [
                run_statement(connection, f"{verb} t SET n = n + 1 WHERE {column} = '{key}'")
                for verb, key in [("UPDATE", ""), ("UPDATE", "9x"), ("UPDATE", "1x"),
                                  ("UPDATE IGNORE", "1x"), ("UPDATE", "1")]]
            assert [(outcome.error_number, outcome.affected_row_count) for outcome in outcomes] == [
                (None, 0), (None, 0), (1292, 0), (None, 1), (None, 1)]
