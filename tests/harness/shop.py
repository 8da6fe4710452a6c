"""A small account for the tests of restores and backups."""

from typing import Any

from harness import Account, query_rows, wait_until

# These let discard_history() succeed quickly.
SMALL_SEGMENTS = {"change_log.segment_size": "4KiB", "storage.checkpoint_interval": "100ms"}


def create_shop(account: Account) -> Account:
    account.execute(
        "CREATE DATABASE shop", "CREATE DATABASE blog", "USE shop",
        "CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, note TEXT, amount INT,"
        " UNIQUE KEY by_amount (amount), FULLTEXT (note))",
        "CREATE TABLE items (order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id)"
        " ON DELETE CASCADE)",
        "CREATE VIEW item_count AS SELECT COUNT(*) FROM items",
        "CREATE TABLE blog.posts (title LONGTEXT)",
        "INSERT INTO orders (note, amount) VALUES ('first', 10), ('second', 20)",
        "INSERT INTO items VALUES (1), (2), (2)", "INSERT INTO blog.posts VALUES ('hello')",
    )
    return account


def discard_history(shop: Account) -> None:
    position = shop.get_status()["databases"][0]["position"]

    def try_discard() -> bool:
        shop.execute("INSERT INTO blog.posts VALUES (REPEAT('x', 5000))",
                     "DELETE FROM blog.posts WHERE title LIKE 'x%'")
        shop.cluster.run("log", "discard", shop.name, "--accept-history-loss")
        return shop.get_status()["databases"][0]["oldest_position"] > position + 1

    wait_until(try_discard)


def dump_account(account: Account) -> dict[Any, Any]:
    """Returns all definitions, without AUTO_INCREMENT counters, and all rows."""
    dump = {}
    with account.connect() as connection:
        for (database,) in query_rows(connection, "SHOW DATABASES"):
            if database == "information_schema":
                continue
            dump[database] = query_rows(connection, f"SHOW CREATE DATABASE {database}")
            for (table,) in query_rows(connection, f"SHOW TABLES FROM {database}"):
                name = f"{database}.{table}"
                definition = query_rows(connection, f"SHOW CREATE TABLE {name}")[0][1]
                words = definition.replace(f"`{account.name}`@", "`main login`@").split()
                dump[name] = (
                    [word for word in words if not word.startswith("AUTO_INCREMENT=")],
                    sorted(query_rows(connection, f"SELECT * FROM {name}"), key=repr),
                )
    return dump


def get_sequence(account: Account) -> int:
    return account.get_status()["sequence"]
