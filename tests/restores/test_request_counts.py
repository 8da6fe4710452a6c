"""The reads of a restore or a takeover do not grow with the number of servers."""

import re
import threading
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from urllib.parse import quote

import pytest

from harness import wait_until
from harness.archive import create_shop, insert_row, read_ids, restore_all, wait_until_archived
from harness.s3_proxy import FailingProxy
from harness.s3_server import S3Server


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory):
    with closing(S3Server(tmp_path_factory.mktemp("s3"))) as server:
        yield server


@pytest.fixture
def proxy(s3_server, monkeypatch):
    with closing(FailingProxy(s3_server.port, failure_rate=0, seed=0)) as proxy:
        for name, value in s3_server.environment.items():
            monkeypatch.setenv(name, value)
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{proxy.server_port}")
        yield proxy


@pytest.fixture
def archive_url():
    return f"{S3Server.url}/{uuid.uuid4().hex}"


def record_reads(proxy):
    """Returns a list that receives the path and the byte range of each later GET."""
    reads = []
    proxy.before_read = lambda path, byte_range: reads.append((path, byte_range))
    return reads


def test_restore_reads_are_independent_of_the_server_count(make_cluster, proxy, archive_url):
    source = make_cluster(server_count=1, settings={"archive.url": archive_url})
    names = [f"shop{index}" for index in range(12)]
    for name in names:
        insert_row(create_shop(source, name), 1)
    wait_until_archived(source)
    source.stop()
    read_counts = []
    for server_count in (1, 4):
        target = make_cluster(server_count=server_count)
        reads = record_reads(proxy)
        assert restore_all(target, archive_url) == dict.fromkeys(names, "restored")
        read_counts.append(Counter(read for read in reads if not read[0].endswith("/cluster")))
        assert all(read_ids(target, name) == [1] for name in names)
        target.stop()
    assert read_counts[0] and read_counts[1] == read_counts[0]


def test_restore_reports_an_account_that_moves_meanwhile(make_cluster, proxy, archive_url):
    cluster = make_cluster(server_count=2, settings={"archive.url": archive_url})
    accounts = [create_shop(cluster, f"shop{index:02}", "s1") for index in range(28)]
    wait_until_archived(cluster)
    blocked_paths, has_moved = [], threading.Event()

    def block_commit_read(path, byte_range):
        if byte_range and not byte_range.startswith("bytes=0-"):  # A plan reads only indexes.
            blocked_paths.append(path)
            has_moved.wait()

    proxy.before_read = block_commit_read
    with ThreadPoolExecutor(1) as executor:
        try:
            report = executor.submit(restore_all, cluster, archive_url)
            wait_until(lambda: len(blocked_paths) >= 8, "all restore tasks of s1 are blocked")
            for account in accounts[-4:]:
                account.move_to("s0")
        finally:
            has_moved.set()
        assert report.result() == {account.name: "already_restored" for account in accounts}


@pytest.mark.parametrize("has_packed_commit", [False, True])
def test_takeover_reads_no_state_of_another_server(make_cluster, s3_server, proxy, archive_url,
                                                   has_packed_commit):
    cluster = make_cluster(server_count=5, gateway_count=1, settings={
        "archive.url": archive_url, "archive.upload_interval": "100ms",
        "replication.restore_delay": "1s", "replication.rebuild_delay": "10min"})

    def list_owner_states():
        prefix = quote(f"{archive_url.removeprefix('s3://archive/')}/states/s0/", safe="")
        listing = s3_server.send_request("GET", f"archive?list-type=2&prefix={prefix}")
        return set(re.findall(rb"<Key>(.*?)</Key>", listing or b""))

    empty_states = wait_until(list_owner_states)
    account = create_shop(cluster, "acme", "s0")
    wait_until_archived(cluster)
    wait_until(lambda: list_owner_states() - empty_states, "s0 publishes the account")
    if has_packed_commit:
        insert_row(account, 1)
        wait_until_archived(cluster)

    def get_placement():
        return cluster.run_json("account", "show", "acme", "--placement")

    standby = wait_until(lambda: get_placement()["standby"])
    cluster.get_server(standby).kill()
    witness = wait_until(lambda: get_placement()["witness"])
    wait_until(lambda: cluster.run_json("status")["degraded_accounts"][0]["archive_gap"] == 0)
    reads = record_reads(proxy)
    cluster.get_server("s0").kill()
    wait_until(lambda: get_placement()["server"] == witness, "the witness takes over")
    assert account.execute("SELECT id FROM shop.t") == ([(1,)] if has_packed_commit else [])
    for name in {server.name for server in cluster.servers} - {"s0", standby, witness}:
        assert not [path for path, _ in reads if f"/states/{name}/" in path]


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/recovery_searches_packs_of_all_servers.md")
def test_recovery_reads_no_state_of_another_server(make_cluster, proxy, archive_url):
    cluster = make_cluster(server_count=5, settings={
        "archive.url": archive_url, "archive.upload_interval": "100ms",
        "replication.restore_delay": "10min", "replication.rebuild_delay": "10min"})
    for server in cluster.servers[1:]:
        create_shop(cluster, f"shop_{server.name}", server.name)
    account = create_shop(cluster, "acme", "s0")
    wait_until_archived(cluster)

    def get_placement():
        return cluster.run_json("account", "show", "acme", "--placement")

    standby = cluster.get_server(wait_until(lambda: get_placement()["standby"]))
    standby.kill()
    witness = cluster.get_server(wait_until(lambda: get_placement()["witness"]))
    insert_row(account, 1)
    cluster.servers[0].kill()
    witness.kill()
    standby.start()
    reads = record_reads(proxy)
    cluster.run("account", "recover", "acme", "--server", standby.name, "--accept-data-loss")
    names = {server.name for server in cluster.servers} - {"s0", standby.name, witness.name}
    assert not [path for path, _ in reads for name in names if f"/states/{name}/" in path]
