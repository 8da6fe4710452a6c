"""Packs a crashed cluster, its archive and a snapshot file of the build in TENANTDB_BUILD.

Usage, for a release that changes a format: python3 -m upgrade upgrade/COMMIT.tar.xz
With a name that ends in "-history-fetch.tar.xz", a new owner of f901cce is still fetching history.
"""

import json
import sys

from faults.admin import wait_until_healthy
from harness import query_rows, wait_until
from harness.archive import wait_until_archived
from upgrade.archive import archive_cluster
from upgrade.contents import ACCOUNT_NAMES, PASSWORD, PROGRAM_QUERIES, read_history, read_tables

SCHEMA = [
    "CREATE DATABASE shop", "CREATE DATABASE ledger CHARACTER SET latin1", "CREATE DATABASE old",
    "CREATE TABLE old.t (a INT)", "INSERT INTO old.t VALUES (1)", "DROP DATABASE old",
    "CREATE TABLE shop.customers (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(40) COLLATE"
    " utf8mb4_unicode_ci UNIQUE, note TEXT, FULLTEXT (note))",
    "CREATE TABLE shop.orders (id INT AUTO_INCREMENT PRIMARY KEY, customer INT REFERENCES"
    " customers (id) ON DELETE CASCADE, net DECIMAL(9, 2) CHECK (net > 0), gross DECIMAL(9, 2)"
    " AS (net * 1.2) STORED, KEY by_gross (gross))",
    "CREATE VIEW shop.totals AS SELECT customer, SUM(net) AS net FROM shop.orders GROUP BY 1",
    "CREATE TABLE ledger.all_types (a BIGINT UNSIGNED, b DOUBLE, c DATETIME(3), d TIMESTAMP NULL,"
    " e TIME, f ENUM('x', 'y'), g SET('x', 'y'), h BIT(5), i VARBINARY(9), j CHAR(4), k YEAR)",
    "INSERT INTO ledger.all_types VALUES (18446744073709551615, 0.25, '2020-02-29 01:02:03.456',"
    " '2021-10-31 01:30:00', '-12:00:01', 'y', 'x,y', 21, x'00ff', 'é', 1999)",
    "ALTER TABLE ledger.all_types ADD l INT DEFAULT 7",
    "CREATE TABLE ledger.documents (id INT AUTO_INCREMENT PRIMARY KEY, body LONGTEXT)",
]
PROGRAMS = [
    "SET GLOBAL time_zone = '+02:00', GLOBAL group_concat_max_len = 4096",
    "CREATE DATABASE programs", "USE programs",
    "CREATE TABLE visits (id INT AUTO_INCREMENT PRIMARY KEY, page TEXT, length INT)",
    "CREATE FUNCTION measure(page TEXT) RETURNS INT DETERMINISTIC RETURN CHAR_LENGTH(page)",
    "CREATE TRIGGER set_length BEFORE INSERT ON visits FOR EACH ROW"
    " SET NEW.length = measure(NEW.page)",
    "CREATE PROCEDURE add_visit(page TEXT) INSERT INTO visits (page) VALUES (page)",
    "CREATE EVENT daily ON SCHEDULE EVERY 1 DAY STARTS '2037-01-01' DO CALL add_visit('daily')",
    "CREATE EVENT paused ON SCHEDULE EVERY 1 SECOND STARTS '2027-01-01' DISABLE"
    " DO CALL add_visit('paused')",
    "CALL add_visit('café')",
]


def write_rows(account, label):
    """Commits a transaction across two databases, and one that is large enough to spill."""
    account.execute(
        "BEGIN", f"INSERT INTO shop.customers VALUES (NULL, 'Zoë {label}', 'wholesale {label}')",
        "INSERT INTO shop.orders (customer, net) SELECT id, 12.5 * id FROM shop.customers",
        f"INSERT INTO ledger.documents VALUES (NULL, '{label}')", "COMMIT",
        "BEGIN", *["INSERT INTO ledger.documents VALUES (NULL, REPEAT('a', 500000))"] * 40,
        "COMMIT", "UPDATE shop.orders SET net = net + 1",
    )


def start_history_fetch(account):
    cluster = account.cluster
    cluster.spawn("move", account.name, "--to", "s0")
    wait_until(lambda: "move completed" in cluster.servers[1].read_log())
    (degraded,) = cluster.run_json("status")["degraded_accounts"]
    assert degraded["problem"] == "missing_history"


def stop_standby(account):
    """Leaves `account` with a witness."""
    account.cluster.get_server(account.get_status()["standby"]).kill()
    wait_until(lambda: account.get_status()["witness"])


def write_cluster(cluster, fetches_history):
    """Leaves some commits in the accounts' files and later ones only in the WALs."""
    cluster.start()
    accounts = [cluster.create_account(name, "s0", PASSWORD) for name in ACCOUNT_NAMES]
    for account in accounts:
        wait_until(lambda: fetches_history or account.get_status()["standby"])
        account.execute(
            *SCHEMA, f"GRANT SELECT ON shop.* TO {account.name}_web IDENTIFIED BY '{PASSWORD}'")
        if not fetches_history:
            account.execute(*PROGRAMS)
        cluster.run("account", "limits", account.name, "--connections", 77)
        write_rows(account, "flushed")
    accounts[1].move_to("s1")
    cluster.run("snapshot", "create", accounts[0].name, "--output", cluster.directory / "snapshot")
    expected = {"snapshot": read_tables(accounts[0])}
    if not fetches_history:
        expected["programs"] = read_tables(accounts[0], PROGRAM_QUERIES)
        cluster.run("account", "placement", accounts[0].name, "--copies", 3)
        wait_until(lambda: len(accounts[0].get_status()["copies"]) == 3)
        # The archive then has a snapshot of this account, and only commits of the other.
        cluster.run("log", "discard", accounts[1].name, "--archive", "--accept-history-loss")
        wait_until_archived(cluster)
    cluster.stop()
    for server in cluster.servers:
        server.configure({"moves.transfer_rate": "4MiB"} if fetches_history else
                         {"replication.rebuild_delay": "1h"})
    cluster.start()
    if not fetches_history:
        wait_until_healthy(cluster.directory)
        stop_standby(accounts[1])
    for account in accounts:
        write_rows(account, "unflushed")
        expected[account.name] = {"tables": read_tables(account), "history": read_history(account)}
    connection = accounts[0].connect(autocommit=False)
    query_rows(connection, "DELETE FROM shop.customers")
    if fetches_history:
        start_history_fetch(accounts[1])
    else:
        wait_until(lambda: not cluster.run_json("archive", "status")["accounts"])
    cluster.stop(force=True)
    (cluster.directory / "expected.json").write_text(json.dumps(expected))


def main():
    fetches_history = sys.argv[1].endswith("-history-fetch.tar.xz")
    names = ["snapshot", "expected.json"]
    with (archive_cluster(sys.argv[1], 1, names) if fetches_history else
          archive_cluster(sys.argv[1], 2, [*names, "archive"], server_count=3)) as cluster:
        write_cluster(cluster, fetches_history)


if __name__ == "__main__":
    main()
