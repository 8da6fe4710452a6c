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
PROGRAM_QUERIES = [
    "SELECT routine_name, routine_type, sql_mode, routine_definition"
    " FROM information_schema.routines ORDER BY 1",
    "SELECT trigger_name, action_timing, action_statement FROM information_schema.triggers",
    "SELECT event_name, status, starts, interval_value, event_definition"
    " FROM information_schema.events ORDER BY 1",
    "SELECT @@time_zone, @@group_concat_max_len",
    "SELECT * FROM programs.visits ORDER BY id",
]


def read_tables(account, queries=QUERIES):
    with account.connect() as connection:
        return {query: repr(query_rows(connection, query)) for query in queries}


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
