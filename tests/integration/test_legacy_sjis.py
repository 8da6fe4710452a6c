"""Searches find the backslashes that an earlier release has stored in an sjis column."""

import uuid
from pathlib import Path

import pytest

from harness import Account, Cluster
from harness.sql import get_error_number, query_rows

# `paths` has the primary key `path VARCHAR(9)` in sjis, and the row 'a\\' from a UTF-8 client.
SNAPSHOT = Path(__file__).parent / "dumps" / "legacy_sjis.snapshot"


@pytest.mark.parametrize("alteration", [
    "FORCE", "MODIFY path VARCHAR(5) CHARSET sjis", "CONVERT TO CHARSET sjis COLLATE sjis_bin"])
def test_existing_rows_are_found(cluster: Cluster, alteration: str) -> None:
    account = Account(cluster, f"sjis_{uuid.uuid4().hex[:8]}", "pw")
    cluster.run("restore", account.name, "--snapshot", SNAPSHOT)
    with account.connect("shop") as connection:
        query_rows(connection, f"ALTER TABLE paths {alteration}")
        for column in ("path", "path COLLATE sjis_bin"):
            query = rf"SELECT HEX(path) FROM paths WHERE {column} = 'a\\'"
            assert query_rows(connection, query) == [("615C",)]
        assert get_error_number(connection, r"INSERT INTO paths VALUES ('a\\')") == 1062
        query_rows(connection, "CREATE TABLE files (path VARCHAR(9)) CHARSET sjis")
        query_rows(connection, r"INSERT INTO files SELECT path FROM paths")
        query_rows(connection, "CREATE PROCEDURE find_file(name VARCHAR(9) CHARSET sjis) "
                               "SELECT HEX(path) FROM paths WHERE path = name")
        for query in (r"SELECT HEX(path) FROM files WHERE path = 'a\\'", r"CALL find_file('a\\')"):
            assert query_rows(connection, query) == [("615C",)]
    account.verify()
