"""Statements on tables with foreign keys, generated keys and a string primary key."""

from random import Random

from differential.statement import Statement

ACTIONS = ("CASCADE", "CASCADE", "SET NULL", "RESTRICT")
CODES = ("'a'", "'A'", "'b'", "'b '", "'é'", "'e'", "'c'", "'d'", "NULL")
CHECKS = tuple(
    Statement(sql, "rows", is_ordered=True) for sql in (
        # LAST_INSERT_ID() is undefined after an error.
        "SELECT IF(ROW_COUNT() < 0, NULL, LAST_INSERT_ID())", "SELECT LAST_INSERT_ID(0)",
        "SELECT * FROM parent ORDER BY code", "SELECT * FROM child ORDER BY id",
        "SELECT * FROM tree ORDER BY id",
    ))


class RelationGenerator:
    def __init__(self, random: Random, is_audited: bool = False) -> None:
        self._random = random
        # In a table with as many VIRTUAL as NOT NULL columns, MariaDB's triggers never read NULL.
        self._storage = "STORED" if is_audited else "VIRTUAL"

    def generate_tables(self, collation: str) -> list[Statement]:
        on_delete, on_update, on_tree_delete = self._random.choices(ACTIONS, k=3)
        return [Statement(sql, "create") for sql in (
            "CREATE TABLE parent (code VARCHAR(5) PRIMARY KEY, n INT UNIQUE CHECK (n < 9), "
            f"twice INT AS (n * 2) {self._storage}) COLLATE {collation}",
            "CREATE TABLE child (id INT UNSIGNED AUTO_INCREMENT PRIMARY KEY, code VARCHAR(5), "
            "n INT UNIQUE, FOREIGN KEY (code) REFERENCES parent (code) "
            f"ON DELETE {on_delete} ON UPDATE {on_update}) COLLATE {collation}",
            "CREATE TABLE tree (id INT PRIMARY KEY, parent_id INT, "
            f"FOREIGN KEY (parent_id) REFERENCES tree (id) ON DELETE {on_tree_delete})",
            "CREATE VIEW totals AS SELECT parent.n, COUNT(child.id) AS child_count "
            "FROM parent LEFT JOIN child USING (code) GROUP BY parent.code, parent.n",
        )]

    def generate_limited_delete(self) -> Statement:
        table = self._random.choice(("tree", "child"))
        return Statement(f"DELETE FROM {table} WHERE id > {self._random.randint(0, 9)} "
                         "ORDER BY id LIMIT 2", "relations", checks=CHECKS)

    def generate(self) -> Statement:
        def pick_code() -> str:
            return self._random.choice(CODES)

        def pick_number() -> int:
            return self._random.randint(0, 9)

        insert = self._random.choice(("INSERT", "INSERT", "INSERT IGNORE", "REPLACE"))
        child_rows = ", ".join(f"({pick_code()}, {self._random.choice((pick_number(), 'NULL'))})"
                               for _ in range(self._random.randint(1, 3)))
        # InnoDB cannot delete a row that refers to itself under RESTRICT; tenantdb can.
        node_id, parent_id = self._random.sample(range(10), 2)
        sql = self._random.choice((
            f"{insert} INTO parent (code, n) VALUES ({pick_code()}, {pick_number()})",
            f"{insert} INTO parent (code, n) VALUES ({pick_code()}, {pick_number()})",
            f"UPDATE parent SET code = {pick_code()} WHERE code = {pick_code()}",
            "UPDATE parent SET n = n + 1 ORDER BY n DESC",
            f"DELETE FROM parent WHERE code = {pick_code()}",
            f"{insert} INTO child (code, n) VALUES {child_rows}",
            f"{insert} INTO child (id, code) VALUES ({pick_number() * 3}, {pick_code()})",
            f"INSERT INTO child (code, n) VALUES ({pick_code()}, {pick_number()}) "
            "ON DUPLICATE KEY UPDATE id = LAST_INSERT_ID(id), code = VALUES(code)",
            f"UPDATE child SET code = {pick_code()} WHERE n < {pick_number()} ORDER BY id",
            f"DELETE FROM child WHERE n = {pick_number()}",
            f"{insert} INTO tree VALUES ({pick_number()}, NULL), ({node_id}, {parent_id})",
            f"DELETE FROM tree WHERE id = {pick_number()}",
            f"SELECT * FROM totals WHERE n > {pick_number()}",
        ))
        return Statement(sql, "relations", checks=() if sql.startswith("SELECT") else CHECKS)
