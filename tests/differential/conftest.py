import pytest

from differential.client import Endpoint
from harness import Account, MariaDb


@pytest.fixture
def oracle(mariadb: MariaDb) -> Endpoint:
    return Endpoint(mariadb.port, mariadb.user, mariadb.password)


@pytest.fixture
def subject(account: Account) -> Endpoint:
    return Endpoint(account.cluster.get_server("s0").sql_port, account.name, account.password)
