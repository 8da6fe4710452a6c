"""Fixtures for the multi-process tests. A failed test prints the logs of its clusters."""

import os
import shutil
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest

from harness import Account, Cluster, MariaDb
from harness.tenant import Tenant

running_clusters: list[Cluster] = []


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport() -> Any:
    report = (yield).get_result()
    if report.failed:
        for running_cluster in running_clusters:
            report.sections.append(("server logs", running_cluster.format_logs()))


@contextmanager
def remove_after_success(request: pytest.FixtureRequest, directory: Path) -> Iterator[None]:
    """Keeps `directory` only if a test failed meanwhile."""
    failure_count = request.session.testsfailed
    yield
    if request.session.testsfailed == failure_count:
        # A server of a fixture that is finalized later may still write there.
        shutil.rmtree(directory, ignore_errors=True)


@pytest.fixture
def tmp_path(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Path]:
    with remove_after_success(request, tmp_path):
        yield tmp_path


@contextmanager
def manage_clusters(
    request: pytest.FixtureRequest, directory: Path
) -> Iterator[Callable[..., Cluster]]:
    """Yields a cluster factory. The clusters' files are kept only if a test failed meanwhile."""
    clusters: list[Cluster] = []

    def create_cluster(start: bool = True, **options: Any) -> Cluster:
        new_cluster = Cluster(directory / str(len(clusters)), **options)
        clusters.append(new_cluster)
        running_clusters.append(new_cluster)
        if start:
            new_cluster.start()
        return new_cluster

    with remove_after_success(request, directory):
        yield create_cluster
        for created_cluster in clusters:
            running_clusters.remove(created_cluster)
            created_cluster.close()
        for created_cluster in clusters:
            for member in [*created_cluster.servers, *created_cluster.gateways]:
                _, report, remainder = member.read_log().partition("suspension under a thread lock")
                assert not report, f"{member.log_path}: {report}{remainder[:3000]}"


@pytest.fixture
def make_cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Callable[..., Cluster]]:
    """Creates private clusters. Takes Cluster's options, and start=False to configure it first."""
    with manage_clusters(request, tmp_path_factory.mktemp("cluster")) as create_cluster:
        yield create_cluster


@pytest.fixture(scope="session")
def cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Cluster]:
    """Three servers with default settings, shared by the tests that inject no fault."""
    with manage_clusters(request, tmp_path_factory.mktemp("shared")) as create_cluster:
        yield create_cluster()


@pytest.fixture
def account(cluster: Cluster) -> Account:
    """A new, empty account on s0 of the shared cluster."""
    return cluster.create_account(server="s0")


@pytest.fixture(scope="session")
def mariadb(tmp_path_factory: pytest.TempPathFactory) -> Iterator[MariaDb]:
    server = MariaDb(tmp_path_factory.mktemp("mariadb"))
    server.load_time_zones()
    yield server
    server.close()
    shutil.rmtree(server.directory)


@pytest.fixture(params=["tenantdb", "mariadb"])
def tenant(request: pytest.FixtureRequest) -> Tenant:
    """An empty database. The run on MariaDB shows that the test expects the right results."""
    if request.param == "mariadb":
        return Tenant.create_in_mariadb(request.getfixturevalue("mariadb"))
    return Tenant.create_in_account(request.getfixturevalue("account"))


@pytest.fixture(autouse=True, scope="session")
def unset_runtime_directory():
    """If systemd runs the tests, servers would inherit it, and detect disk images earlier."""
    os.environ.pop("RUNTIME_DIRECTORY", None)
