"""Clients while etcd is unavailable."""

import shlex
import threading

import pymysql
import pytest

from harness import query_value
from harness.load import create_accounts, create_dataset, make_group, run_load

OUTAGE_SECONDS = 60
ELECTION_SECONDS = 1.5  # Above the timeout of one directory read.


def test_servers_keep_committing_while_all_of_etcd_is_down(make_cluster):
    cluster = make_cluster(etcd_member_count=3)
    group = make_group("shop", cluster.servers[1].sql_port, account_count=4, connection_count=8,
                       rate=200)
    pages = make_group("page", cluster.servers[2].sql_port, workload="page", rate=20)
    for clients in (group, pages):
        create_accounts(cluster, clients)
    create_dataset(group, pages)
    pids = [str(member.pid) for member in cluster.etcd_members]
    outage = f"{shlex.join(['kill', '-KILL', *pids])} && sleep {OUTAGE_SECONDS}"

    report = run_load(group, pages, event_commands=[outage], event_count=1, duration=0)

    assert not any(member.is_running() for member in cluster.etcd_members)
    for clients in report["groups"].values():
        assert clients["errors"] == {}
        assert clients["event_latency_ms"]["count"] > 0


def test_a_first_login_waits_for_etcd_and_fails_if_it_stays_down(make_cluster):
    cluster = make_cluster(gateway_count=1)
    account, other_account = cluster.create_account(), cluster.create_account()
    etcd = cluster.etcd_members[0]

    etcd.pause()
    resumption = threading.Timer(ELECTION_SECONDS, etcd.resume)
    resumption.start()
    try:
        with account.connect(server="g0") as connection:
            assert query_value(connection, "SELECT 1") == 1
    finally:
        resumption.join()

    etcd.kill()
    with pytest.raises(pymysql.OperationalError, match="1053"):
        other_account.connect(server="g0")
