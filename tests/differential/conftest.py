from typing import Iterator

import pytest

from differential.client import Endpoint
from harness import Account, MariaDb
from harness.isolation import IsolationChecker


@pytest.fixture
def oracle(mariadb: MariaDb) -> Endpoint:
    return Endpoint(mariadb.port, mariadb.user, mariadb.password)


@pytest.fixture
def subject(account: Account) -> Iterator[Endpoint]:
    server = account.cluster.get_server("s0")
    checker = IsolationChecker(server)
    yield Endpoint(server.sql_port, account.name, account.password, account.cluster.directory)
    checker.require_no_violation()
