"""The old table definitions that decode a change log."""

import pytest

from harness import Account

ROUND_COUNT = 60


@pytest.mark.parametrize("last_statement", ["DO 0", "DROP DATABASE shop"])
@pytest.mark.parametrize("cleanup", ["TRUNCATE cache", "DELETE FROM cache"])
def test_obsolete_definitions_leave_the_data_and_still_decode_the_log(
    account: Account, cleanup: str, last_statement: str
) -> None:
    padding = ", ".join(f"padding_{index} INT COMMENT '{'x' * 1000}'" for index in range(20))
    statements = [f"CREATE TABLE cache (value_0 INT, {padding})"]
    for index in range(ROUND_COUNT):
        statements += [
            f"INSERT INTO cache SET value_{index} = {index}", cleanup,
            f"ALTER TABLE cache RENAME COLUMN value_{index} TO value_{index + 1}",
        ]
    account.execute("CREATE DATABASE shop", "USE shop", *statements)
    assert account.get_status()["data_bytes"] < 500_000
    account.execute(last_statement)
    account.move_to("s2")

    commits = account.read_change_log("shop")
    rows = [
        {name: value for name, value in change["after"].items() if value is not None}
        for commit in commits for change in commit["changes"] if change["op"] == "insert"
    ]
    assert rows == [{f"value_{index}": str(index)} for index in range(ROUND_COUNT)]
    assert account.read_change_log("shop", "--from", 11, "--to", 20) == commits[10:20]
    account.verify()
