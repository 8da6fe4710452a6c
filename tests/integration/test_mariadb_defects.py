"""Results that deliberately differ from MariaDB's, because those contradict their definitions."""

from typing import Any

import pytest

from harness import Account, MariaDb
from harness.tenant import Tenant

SCHEMA = [
    "CREATE TABLE users (name VARCHAR(9), age INT, debt DECIMAL(6,3) UNSIGNED,"
    " matches INT AS (name = 'A') STORED, next_age INT AS (age + 1) STORED)",
    "INSERT INTO users (name, age, debt) VALUES ('a', 1, 1.5)",
]


@pytest.mark.parametrize("statements, expected", [
    (["ALTER TABLE users MODIFY name VARCHAR(9) COLLATE utf8mb4_bin",
      "SELECT matches, name = 'A' FROM users"], [(0, 0)]),
    (["ALTER TABLE users DROP age, ADD age INT DEFAULT 7", "SELECT age, next_age FROM users"],
     [(7, 8)]),
    (["SELECT FLOOR(debt - debt - debt) FROM users"], [(-2,)]),
    (["SELECT JSON_VALID('- ')"], [(0,)]),
    (["SELECT DISTINCT age / 2, COUNT(*) FROM users GROUP BY age WITH ROLLUP"],
     [(0.5, 1), (None, 1)]),
    (["CREATE TABLE wide SELECT 123456789012345679.5 AS n",
      "SELECT n = '123456789012345678.5', n IN ('123456789012345678.5', 1) FROM wide"], [(0, 0)]),
    (["CREATE TABLE pairs (doubled INT DEFAULT (base * 2), base INT DEFAULT 3)",
      "INSERT INTO pairs VALUES (DEFAULT, 5), (DEFAULT, 7)", "SELECT doubled FROM pairs"],
     [(6,), (6,)]),
    (["CREATE TABLE notes (body TEXT DEFAULT 'a', title TEXT DEFAULT (CONCAT('b')), copied TEXT)",
      "INSERT INTO notes (copied) VALUES (CONCAT(body, title))", "SELECT * FROM notes"],
     [("a", "b", "ab")]),
    (["SELECT 1 / 300000000 = DATE_FORMAT('2020-01-01', '%H'), 1 / 300000000 = '00'"], [(0, 0)]),
], ids=["new collation", "replaced input", "floor", "json", "rollup", "wide decimal in list",
        "default of previous row", "unassigned text default", "quotient and formatted date"])
def test_result_follows_its_definition(
    account: Account, mariadb: MariaDb, statements: list[str], expected: list[Any]
) -> None:
    assert Tenant.create_in_account(account).execute(*SCHEMA, *statements) == expected
    assert Tenant.create_in_mariadb(mariadb).execute(*SCHEMA, *statements) != expected
