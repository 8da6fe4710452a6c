"""Prepared statements that are executed again with parameters of other types."""

from differential.scenario import Scenario

SCENARIO = Scenario(
    name="parameters",
    choices={
        "id": range(1, 7),
        "number": ("0", "2", "-3", "1.19", "0.005", "2.50", "1.5e0", "'2'", "'1.25'", "NULL"),
        "value": ("{number}", "{number}", "'spring'", "''", "'2020-02-29'", "4000000000"),
        "argument": ("{value}", "{value}", "DATE '2020-02-29'", "TIME '10:00:01'", "2 / 3",
                     "TIMESTAMP '2020-02-29 10:00:01'"),
        "column": ("quantity", "price", "name"),
        "calculation": ("quantity * ?", "price + ?", "price / ?", "ROUND(? * price, 1)", "-?",
                        "GREATEST(quantity, ?)"),
        "selection": ("?", "COALESCE({column}, ?)", "IF(id > 2, ?, {column})", "CONCAT(name, ?)"),
    },
    setup="CREATE TABLE items (id INT PRIMARY KEY, quantity INT, price DECIMAL(8,2), "
          "name VARCHAR(30)); INSERT INTO items VALUES (1, 2, 1.19, 'spring'), (2, 7, 2.5, '2'), "
          "(3, NULL, NULL, NULL)",
    queries=(
        "SELECT id, {=calculation} FROM items BIND {number}; "
        "SELECT id, {=calculation} FROM items BIND {number}",
        "SELECT id, {=selection} FROM items BIND {value}; "
        "SELECT id, {=selection} FROM items BIND {value}",
        "SELECT id FROM items WHERE {column} >= ? BIND {value}",
        "SELECT id FROM items WHERE {calculation} > 2.4 BIND {number}",
        "SELECT id FROM items WHERE {column} IN (?, ?) BIND {value} | {value}",
        "SELECT SUM({calculation}) FROM items WHERE id < 3 BIND {number}",
        "SELECT * FROM (SELECT ? AS a UNION ALL SELECT ?) u BIND {value} | {value}",
        "PREPARE s FROM 'SELECT id, {selection} FROM items'; EXECUTE s USING {argument}; "
        "SET @p = {argument}; EXECUTE s USING @p",
        "SET @p = ? BIND {value}; SELECT CONCAT(@p) IS NULL, HEX(CONCAT(@p))",
    ),
    writes=(
        "REPLACE INTO items VALUES (?, ?, ?, ?) BIND {id} | {number} | {number} | {value}",
        "UPDATE items SET {column} = {calculation} WHERE id = ? BIND {number} | {id}",
        "REPLACE INTO items (id, {column}) SELECT 6, {calculation} FROM items WHERE id = 1 "
        "BIND {number}",
        "DROP TABLE IF EXISTS item_copy; "
        "CREATE TEMPORARY TABLE item_copy AS SELECT id, {calculation} AS a, "
        "{selection} AS b FROM items BIND {number} | {value}; SELECT * FROM item_copy",
    ),
    checks=("SELECT * FROM items",),
)
