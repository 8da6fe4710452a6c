"""Tables of one name in two databases."""

from differential.scenario import Scenario

SCENARIO = Scenario(
    name="databases",
    choices={
        "id": range(1, 7),
        "live": ("{database}.orders",),
        "old": ("{database}_archive.orders",),
        "qualified": ("{live}", "{old}"),
        "table": ("orders", "{qualified}"),
        "join": ("orders JOIN {old} USING (id)", "{old} JOIN orders USING (id)",
                 "{old} LEFT JOIN {live} ON {old}.id = {live}.id"),
    },
    setup="CREATE DATABASE {database}_archive; CREATE TABLE orders (id INT PRIMARY KEY, n INT); "
          "CREATE TABLE {old} LIKE orders; INSERT INTO orders VALUES (1, 1), (2, 4), (3, 5); "
          "INSERT INTO {old} VALUES (1, 3), (2, 6), (4, 2); "
          "CREATE VIEW archived AS SELECT * FROM orders "
          "WHERE EXISTS (SELECT 1 FROM {old} WHERE {old}.id = {live}.id)",
    queries=(
        "SELECT orders.* FROM {join}",
        "SELECT ABS({live}.n), ABS({old}.n), COUNT(*) FROM {join} "
        "GROUP BY ABS({live}.n), ABS({old}.n) WITH ROLLUP",
        "SELECT {live}.n, {old}.n FROM {join} HAVING {qualified}.n > {id}",
        "WITH orders AS (SELECT 1 AS id, 9 AS n) SELECT * FROM {table}",
    ),
    writes=(
        "REPLACE INTO {table} VALUES ({id}, {id}), ({id}, {id})",
        "INSERT IGNORE INTO {table} SELECT id + 1, n FROM {table} WHERE id < 6",
        "DELETE {table} FROM {join} WHERE {qualified}.id = {id}",
        "DELETE FROM {table} USING {join} WHERE {qualified}.n = {id}",
        "UPDATE {join} SET {qualified}.n = {qualified}.n + 1",
        "UPDATE {table} SET n = n + 1, n = n % 5 WHERE id IN (SELECT id FROM {old} a)",
        "UPDATE archived SET n = {id}", "DELETE FROM archived WHERE id = {id}",
    ),
    checks=("SELECT * FROM orders", "SELECT * FROM {old}", "SELECT * FROM archived"),
    teardown="DROP DATABASE {database}_archive",
)
