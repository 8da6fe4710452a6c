"""Views whose tables, and which themselves, temporary tables may hide."""

from differential.scenario import Scenario

SCENARIO = Scenario(
    name="views",
    choices={
        "id": range(1, 7),
        "table": ("stock", "prices"),
        "updatable": ("{table}", "available"),
        "name": ("{table}", "available", "stock_value", "nested"),
    },
    setup="CREATE TABLE stock (id INT PRIMARY KEY, n INT); "
          "CREATE TABLE prices (id INT PRIMARY KEY, n INT); "
          "INSERT INTO stock VALUES (1, 1), (2, 4), (3, 5); "
          "INSERT INTO prices VALUES (1, 3), (2, 6); "
          "CREATE VIEW available AS SELECT id, n FROM stock WHERE n > 1; "
          "CREATE VIEW stock_value AS SELECT id, MAX(stock.n * prices.n) AS n "
          "FROM stock JOIN prices USING (id) GROUP BY id; "
          "CREATE VIEW nested AS SELECT id, n FROM available WHERE id IN (SELECT id FROM prices)",
    queries=(
        "SELECT * FROM {name} a LEFT JOIN {name} b USING (id)",
        "WITH {table} AS (SELECT 1 AS id, 9 AS n) SELECT * FROM {name}",
    ),
    writes=(
        "CREATE TEMPORARY TABLE {updatable} (id INT PRIMARY KEY, n INT)",
        "CREATE TEMPORARY TABLE {table} (id INT PRIMARY KEY, n INT) SELECT * FROM nested",
        "DROP TEMPORARY TABLE IF EXISTS {updatable}", "DROP TEMPORARY TABLE {updatable}",
        "INSERT INTO {updatable} VALUES ({id}, {id})", "DELETE FROM {updatable} WHERE id = {id}",
        "UPDATE {updatable} SET n = {id} WHERE id = {id}",
        "INSERT IGNORE INTO {table} SELECT id, n FROM {name}",
        "CREATE OR REPLACE VIEW nested AS SELECT id, n FROM {updatable} WHERE id <> {id}",
    ),
    checks=tuple(f"SELECT * FROM {name}"
                 for name in ("stock", "prices", "available", "stock_value", "nested")),
)
