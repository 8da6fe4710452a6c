"""Functions whose time is more than linear in their input obey the statement timeout."""

import pymysql
import pytest

from harness import Account

STATEMENT_TIMEOUT_ERROR = 1969


@pytest.mark.parametrize("expression", [
    "REPEAT('a', 4000000) LIKE CONCAT('%', REPEAT('a', 2000000), 'b')",
    "LOCATE(CONCAT(REPEAT('a', 2000000), 'b'), REPEAT('a', 4000000))",
    "REPEAT('a', 4000000) REGEXP '[ab]*[ac]{2}[0-9]'",
    "REPEAT('a', 4000000) REGEXP CONCAT('[ab]*[ac]{2}[0-9]', REPEAT('|abcdefgh', 2000))",
    "JSON_CONTAINS(CONCAT('[', REPEAT('1,', 500000), '2]'), "
    "CONCAT('[', REPEAT('2,', 500000), '2]'))",
], ids=["like", "locate", "regexp", "long regexp", "json"])
def test_timeout_interrupts_a_function(account: Account, expression: str) -> None:
    with pytest.raises(pymysql.Error) as raised:
        account.execute("SET max_statement_time = 0.2", f"SELECT {expression}")
    assert raised.value.args[0] == STATEMENT_TIMEOUT_ERROR
