"""Times loops, function calls, triggers and calls of procedures beside MariaDB."""

import argparse
import statistics
import tempfile
import time
from contextlib import closing
from pathlib import Path

from harness import Cluster
from harness.mariadb import MariaDb
from harness.sql import Connection, query_rows

ROW_COUNT = 100_000
SCHEMA = [
    "CREATE DATABASE shop", "USE shop",
    "CREATE TABLE items (id INT PRIMARY KEY, price INT)",
    "CREATE TABLE checked LIKE items", "CREATE TABLE audited LIKE items",
    "CREATE TABLE audit LIKE items",
    "BEGIN", f"FOR i IN 1..{ROW_COUNT} DO INSERT INTO items VALUES (i, i); END FOR", "COMMIT",
    "CREATE FUNCTION add_tax(price INT) RETURNS INT RETURN price + price DIV 5",
    "CREATE FUNCTION get_price(item INT) RETURNS INT"
    " RETURN (SELECT price FROM items WHERE id = item)",
    "CREATE PROCEDURE increment(INOUT number INT) SET number = number + 1",
    "CREATE TRIGGER check_price BEFORE INSERT ON checked FOR EACH ROW"
    " IF NEW.price > 10 THEN SET NEW.price = 10; END IF",
    "CREATE TRIGGER audit_price AFTER INSERT ON audited FOR EACH ROW"
    " INSERT INTO audit VALUES (NEW.id, NEW.price)",
]
BLOCK = "BEGIN NOT ATOMIC DECLARE number INT DEFAULT 0; {}; END"
CASES = {
    "loop": BLOCK.format("WHILE number < 1000000 DO SET number = number + 1; END WHILE"),
    "call": BLOCK.format(f"WHILE number < {ROW_COUNT} DO CALL increment(number); END WHILE"),
    "select_into": BLOCK.format(
        f"FOR i IN 1..{ROW_COUNT} DO SELECT price INTO number FROM items WHERE id = i; END FOR"),
    "insert": BLOCK.format(f"FOR i IN 1..{ROW_COUNT} DO INSERT INTO audit VALUES (i, i); END FOR"),
    "cursor": BLOCK.format(
        "DECLARE prices CURSOR FOR SELECT price FROM items; DECLARE EXIT HANDLER FOR NOT FOUND"
        " CLOSE prices; OPEN prices; LOOP FETCH prices INTO number; END LOOP"),
    "function": "SELECT SUM(add_tax(price)) FROM items",
    "reading_function": "SELECT SUM(get_price(id)) FROM items",
    "trigger": "INSERT INTO checked SELECT * FROM items",
    "writing_trigger": "INSERT INTO audited SELECT * FROM items",
}


def time_statement(connection: Connection, statement: str) -> float:
    """Returns milliseconds, which exclude the end of the transaction."""
    query_rows(connection, "BEGIN")
    start_time = time.monotonic()
    query_rows(connection, statement)
    duration = time.monotonic() - start_time
    query_rows(connection, "ROLLBACK")
    return 1000 * duration


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        closing(MariaDb(Path(directory, "mariadb"))) as mariadb,
        closing(Cluster(Path(directory, "cluster"), server_count=1)) as cluster,
    ):
        cluster.start()
        connections = {"tenantdb": cluster.create_account().connect(), "mariadb": mariadb.connect()}
        for connection in connections.values():
            for statement in SCHEMA:
                query_rows(connection, statement)
        for name, statement in CASES.items():
            for system, connection in connections.items():
                times = [time_statement(connection, statement) for _ in range(arguments.repeats)]
                print(f"case={name} system={system} median_ms={statistics.median(times):.1f}"
                      f" min_ms={min(times):.1f} max_ms={max(times):.1f}")


if __name__ == "__main__":
    main()
