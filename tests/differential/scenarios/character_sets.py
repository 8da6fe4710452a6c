"""Columns, literals and stored expressions of different character sets and collations."""

from differential.scenario import Scenario

SCENARIO = Scenario(
    name="character sets",
    choices={
        "id": range(1, 7),
        "collation": ("utf8mb4_general_ci", "utf8mb4_unicode_ci", "utf8mb4_bin", "utf8mb3_bin",
                      "utf8mb3_general_ci", "latin1_swedish_ci", "latin1_bin", "cp1251_general_ci"),
        "column": ("a", "b", "copy"),
        "text": ("'ab'", "'AB'", "'ab '", "'é'", "'E'", "'ß'", "'Я'", "'?'", "''"),
        "operand": ("{column}", "{text}", "CONCAT({column}, {text})", "CAST({column} AS CHAR)"),
        "comparison": ("=", "<>", "<", "LIKE"),
    },
    setup="CREATE TABLE labels (id INT PRIMARY KEY, a VARCHAR(9) COLLATE {collation}, "
          "b VARCHAR(9) COLLATE {collation}, copy VARCHAR(19) AS (CONCAT(a, id / 3)) STORED, "
          "KEY (a)); INSERT INTO labels (id, a, b) VALUES (1, 'ab', 'AB'), (2, '?', 'E')",
    queries=(
        "SELECT id FROM labels WHERE {column} {comparison} {operand}",
        "SELECT id FROM labels JOIN (SELECT 'ab' AS k UNION ALL SELECT 'e') d ON k = {column}",
        "SELECT COLLATION({=operand}), COERCIBILITY({=operand}) FROM labels",
    ),
    writes=(
        "SET collation_connection = {collation}",
        "REPLACE INTO labels (id, a, b) VALUES ({id}, {text}, {text})",
        "UPDATE IGNORE labels SET b = a WHERE id = {id}",
        "DELETE FROM labels WHERE {column} = {text} AND id + 0 > {id}",
    ),
    checks=("SELECT id, HEX(a), HEX(b), HEX(copy) FROM labels",),
)
