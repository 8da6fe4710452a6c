"""Views and generated columns while the columns of their tables change."""

from differential.scenario import Scenario

SCENARIO = Scenario(
    name="definitions",
    choices={
        "id": range(1, 7),
        "table": ("parts", "bins"),
        "extra": ("label", "total", "extra"),
        "position": ("", "FIRST", "AFTER id"),
        "storage": ("VIRTUAL", "STORED"),
        "query": (
            "SELECT id, weight FROM parts "
            "WHERE EXISTS (SELECT * FROM bins WHERE capacity > weight)",
            "SELECT weight % 2 AS label, SUM(doubled) AS total FROM parts GROUP BY weight % 2",
            "SELECT weight, capacity FROM parts NATURAL LEFT JOIN bins",
            "SELECT id, doubled FROM (SELECT * FROM parts LIMIT 99) p JOIN bins USING (id)",
            "SELECT id, -weight AS weight FROM parts ORDER BY weight, id LIMIT 2",
        ),
    },
    setup="CREATE TABLE parts (id INT PRIMARY KEY, weight INT, "
          "doubled VARCHAR(30) AS (CONCAT(weight, weight)) {storage}); "
          "CREATE TABLE bins (id INT PRIMARY KEY, capacity INT); "
          "INSERT INTO parts (id, weight) VALUES (1, 1), (2, 4), (3, 5); "
          "INSERT INTO bins VALUES (1, 3), (2, 2); CREATE VIEW packing (x, y) AS {query}",
    queries=("SELECT y FROM packing WHERE x > {id}",),
    writes=(
        "CREATE OR REPLACE VIEW packing (x, y) AS {query}",
        "ALTER TABLE {table} ADD IF NOT EXISTS {extra} INT DEFAULT {id} {position}",
        "ALTER TABLE bins ADD weight INT DEFAULT 9; ALTER TABLE bins DROP weight",
        "CREATE OR REPLACE VIEW packing AS SELECT 1 x, 2 y; "
        "ALTER TABLE {table} DROP IF EXISTS {extra}",
        "ALTER TABLE parts MODIFY weight INT({id}) ZEROFILL, FORCE, ALGORITHM=COPY",
        "ALTER TABLE parts DROP weight, ADD weight INT DEFAULT {id} AFTER id, ALGORITHM=COPY",
        "REPLACE INTO parts (id, weight) VALUES ({id}, {id})",
        "UPDATE bins SET capacity = {id} WHERE id = {id}",
    ),
    checks=("SELECT * FROM parts", "SELECT * FROM bins", "SELECT * FROM packing"),
)
