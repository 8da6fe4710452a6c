"""What an account of a release's archive shows to its clients and operators."""

import hashlib
import json

from harness.sql import query_rows

ACCOUNT_NAMES = ["resident", "moved"]
PASSWORD = "test-password"
QUERIES = [
    "SELECT * FROM shop.customers ORDER BY id",
    "SELECT * FROM shop.orders ORDER BY id",
    "SELECT id FROM shop.orders FORCE INDEX (by_gross) WHERE gross > 20 ORDER BY gross",
    "SELECT id FROM shop.customers WHERE MATCH (note) AGAINST ('wholesale')",
    "SELECT * FROM shop.totals ORDER BY 1",
    "SELECT * FROM ledger.all_types",
    "SELECT COUNT(*), SUM(id), SUM(CRC32(body)) FROM ledger.documents",
]


def read_tables(account):
    with account.connect() as connection:
        return {query: repr(query_rows(connection, query)) for query in QUERIES}


def read_history(account):
    """Returns each commit's identity, and a digest of its row images."""
    return {
        database: [
            [commit[key] for key in ["position", "sequence", "transaction_id", "time", "checksum"]]
            + [hashlib.sha1(json.dumps(commit["changes"], sort_keys=True).encode()).hexdigest()]
            for commit in account.read_change_log(database)
        ]
        for database in ["shop", "ledger"]
    }
