import shutil
from contextlib import closing
from typing import Callable, Iterator

import pytest

from harness import Cluster, MariaDb
from harness.hosted_account import BINLOG_OPTIONS, HostedAccount
from harness.import_faults import ImportProxies
from harness.statement_proxy import StatementProxy


@pytest.fixture(scope="session")
def source(tmp_path_factory: pytest.TempPathFactory) -> Iterator[MariaDb]:
    options = ["--innodb-flush-log-at-trx-commit=2", "--event-scheduler=ON",
               "--log-bin-trust-function-creators"]
    with closing(MariaDb(tmp_path_factory.mktemp("source"), *BINLOG_OPTIONS, *options)) as server:
        yield server
    shutil.rmtree(server.directory)


@pytest.fixture
def customer(source: MariaDb) -> HostedAccount:
    return HostedAccount(source, 2)


@pytest.fixture
def proxy(source: MariaDb) -> Iterator[StatementProxy]:
    with closing(StatementProxy(source.port)) as source_proxy:
        yield source_proxy


@pytest.fixture
def proxies(make_cluster: Callable[..., Cluster], source: MariaDb) -> Iterator[ImportProxies]:
    cluster = make_cluster(start=False, server_count=2)
    with closing(ImportProxies(source, cluster)) as import_proxies:
        cluster.start()
        yield import_proxies
