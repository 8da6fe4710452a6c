"""The per-account limits on time and memory stop runaway work, and spare dumps and ALTERs."""

from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from harness import Account, query_rows, run_tenantdb, wait_until
from harness.sql import Connection, get_error_number

OUT_OF_MEMORY_ERROR = 1037
STATEMENT_TIMEOUT_ERROR = 1969
RUNAWAY_QUERY = "SELECT SUM(a.id ^ b.id ^ c.id) AS total FROM t a, t b, t c"


@pytest.fixture
def shop(account: Account) -> Account:
    """The table d.t has 4,096 rows of 10 kB."""
    account.execute(
        "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, body TEXT)",
        "INSERT INTO t VALUES (0, REPEAT('x', 10000))",
        *(f"INSERT INTO t SELECT id + {1 << bit}, body FROM t" for bit in range(12)),
    )
    return account


def set_limits(account: Account, *arguments: str) -> None:
    account.cluster.run("account", "limits", account.name, *arguments)


def test_every_limit_has_a_default() -> None:
    section = run_tenantdb("default-config").stdout.partition("[limits]")[2].partition("\n[")[0]
    assert "#statement_time = " in section and '= "0"' not in section


@pytest.mark.parametrize("option, key, expected_error", [
    ("--storage", "storage_bytes", 1114), ("--commit-rate", "commits_per_second", 1114),
    ("--statement-time", "statement_time_ms", STATEMENT_TIMEOUT_ERROR),
    ("--query-memory", "query_memory_bytes", OUT_OF_MEMORY_ERROR),
    ("--connections", "connections", 1203),
])
def test_zero_allows_nothing(account: Account, option: str, key: str, expected_error: int) -> None:
    account.execute("CREATE DATABASE d", "CREATE TABLE d.t (n INT)")
    assert account.cluster.run_json("account", "limits", account.name, option, 0)[key] == 0
    with pytest.raises(pymysql.Error) as raised:
        account.execute("INSERT INTO d.t VALUES (1)")
    assert raised.value.args[0] == expected_error
    set_limits(account, option, "unlimited")
    assert account.cluster.run_json("account", "limits", account.name)[key] == "unlimited"
    assert account.execute("INSERT INTO d.t VALUES (2)", "SELECT n FROM d.t") == [(2,)]


def test_time_limit_ends_runaway_statements(shop: Account) -> None:
    set_limits(shop, "--statement-time", "200ms")
    with shop.connect("d") as connection:
        for statement in [
            RUNAWAY_QUERY, f"CREATE TABLE u {RUNAWAY_QUERY}", "SELECT id, SLEEP(0.1) FROM t",
            f"SET STATEMENT max_statement_time = 1000 FOR {RUNAWAY_QUERY}",
        ]:
            assert get_error_number(connection, statement) == STATEMENT_TIMEOUT_ERROR, statement


def test_time_limit_spares_a_result_that_keeps_flowing(shop: Account) -> None:
    set_limits(shop, "--statement-time", "2s")
    query = "SELECT body, SLEEP(0.001) FROM t"  # Over 4 s, and about 0.1 s for each MiB.
    with shop.connect("d") as connection:
        assert len(query_rows(connection, query)) == 4096
        limited_query = f"SET STATEMENT max_statement_time = 1 FOR {query}"
        assert get_error_number(connection, limited_query) == STATEMENT_TIMEOUT_ERROR


def test_time_limit_spares_schema_changes(shop: Account) -> None:
    with shop.connect("d") as holder, ThreadPoolExecutor() as pool:
        query_rows(holder, "LOCK TABLES t WRITE")
        set_limits(shop, "--statement-time", "500ms")
        change = pool.submit(shop.execute, "ALTER TABLE d.t MODIFY id BIGINT")
        wait_until(lambda: change.done() or any(
            info and info.startswith("ALTER") and seconds >= 1
            for _, _, _, _, _, seconds, _, info, *_ in query_rows(holder, "SHOW PROCESSLIST")
        ), "the ALTER TABLE has waited for twice the time limit")
        assert not change.done()
        query_rows(holder, "UNLOCK TABLES")
        change.result()


def test_statements_of_an_account_share_a_memory_limit(shop: Account) -> None:
    """Each statement holds 3 MB while it waits, so the account's 32 MiB have room for 11."""
    set_limits(shop, "--query-memory", "4MiB")
    statement = "SELECT REPEAT(body, 300), GET_LOCK('gate', 60) FROM t LIMIT 1"
    neighbour = shop.cluster.create_account(server="s0")
    with ThreadPoolExecutor(16) as pool:
        with shop.connect("d") as holder:
            query_rows(holder, "DO GET_LOCK('gate', 0)")
            runs = [pool.submit(shop.execute, statement, database="d") for _ in range(16)]
            wait_until(lambda: sum(run.done() for run in runs) >= 5, timeout=50)
            assert query_rows(holder, "SELECT id FROM t WHERE id = 1") == [(1,)]
            assert len(neighbour.execute("SELECT REPEAT('x', 3000000)")[0][0]) == 3_000_000
        errors = [run.exception() for run in runs]
    assert None in errors
    for error in filter(None, errors):
        assert isinstance(error, pymysql.Error) and error.args[0] == OUT_OF_MEMORY_ERROR
        assert "together" in error.args[1]
    shop.execute(statement, database="d")


def test_user_variables_count_toward_the_accounts_memory(account: Account) -> None:
    set_limits(account, "--query-memory", "4MiB")

    def count_stored_variables(connection: Connection) -> int:
        statements = (f"SET @v{index} = REPEAT('x', 1000000)" for index in range(20))
        errors = [get_error_number(connection, statement) for statement in statements]
        assert set(errors) <= {None, OUT_OF_MEMORY_ERROR}
        return errors.count(None)

    with account.connect() as second:
        with account.connect() as first:
            assert count_stored_variables(first) == 20
            assert 5 < count_stored_variables(second) < 14
            query_rows(first, "SET " + ", ".join(f"@v{index} = NULL" for index in range(20)))
            assert count_stored_variables(second) == 20
            assert count_stored_variables(first) < 14
        with account.connect() as third:
            wait_until(lambda: count_stored_variables(third) > 5)
