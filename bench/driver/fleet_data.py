"""Creates the fleet benchmark's accounts."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import pymysql

from driver.admin_api import AdminApi, AdminConnection, AdminError
from driver.fleet_clients import connect_to_account, describe_error, execute_script
from harness.load import PASSWORD

MAX_ATTEMPT_COUNT = 20
RETRY_INTERVAL_SECONDS = 1


def create_account(admin: AdminConnection, sql_address: str, name: str, script: str) -> None:
    """Idempotent, so it can be repeated after an unknown outcome."""
    try:
        admin.call_operation("account/create", account=name, password=PASSWORD)
    except AdminError as error:
        if "the account exists" not in str(error):
            raise
    if script:
        with connect_to_account(sql_address, name) as connection:
            execute_script(connection, script)


def create_accounts(
    api: AdminApi, servers: list[Any], names: list[str], database_count: int, thread_count: int
) -> list[str]:
    """Creates account `i` on server `i` modulo the count, with a row in each database.

    All threads fill the servers in the same order, since a server merges its requests to etcd.
    Returns the errors of the attempts that were repeated.
    """
    script = "".join(
        f"CREATE DATABASE IF NOT EXISTS d{index};"
        f" CREATE TABLE IF NOT EXISTS d{index}.t (id INT PRIMARY KEY, title TEXT);"
        f" REPLACE INTO d{index}.t VALUES (1, 'Hello');"
        for index in range(database_count)
    )
    errors: list[str] = []

    def create_with_retries(admin: AdminConnection, sql_address: str, name: str) -> None:
        for _ in range(MAX_ATTEMPT_COUNT - 1):
            try:
                return create_account(admin, sql_address, name, script)
            except (AdminError, pymysql.Error) as error:
                errors.append(describe_error(error))
                time.sleep(RETRY_INTERVAL_SECONDS)
        create_account(admin, sql_address, name, script)

    def create_share(thread_index: int) -> None:
        for server_index, server in enumerate(servers):
            with closing(api.open_connection(server["admin_address"])) as admin:
                for name in names[server_index::len(servers)][thread_index::thread_count]:
                    create_with_retries(admin, server["sql_address"], name)

    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(create_share, range(thread_count)))
    return errors
