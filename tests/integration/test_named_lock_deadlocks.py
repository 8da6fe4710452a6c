"""Cycles of waits that pass through named locks and row locks."""

from concurrent.futures import ThreadPoolExecutor

from harness import Account
from harness.lock_waits import open_session
from harness.sql import Connection, get_error_number
from harness.tenant import Tenant


def test_first_named_lock_is_part_of_deadlock_detection(account: Account) -> None:
    tenant = Tenant.create_in_account(account)
    first = open_session(
        tenant, "CREATE TABLE jobs (id INT PRIMARY KEY)", "BEGIN", "INSERT INTO jobs VALUES (1)")
    second = open_session(tenant, "SET innodb_lock_wait_timeout = 20", "DO GET_LOCK('queue', 0)")

    def run_and_close(connection: Connection, statement: str) -> int:
        with connection:
            return get_error_number(connection, statement) or 0

    with ThreadPoolExecutor(2) as executor:
        statements = ["SELECT GET_LOCK('queue', 20)", "DELETE FROM jobs"]
        assert sorted(executor.map(run_and_close, [first, second], statements)) == [0, 1213]
