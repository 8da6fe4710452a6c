"""Clients while etcd is unavailable."""

import shlex
import threading

import pymysql
import pytest

from harness import query_value, wait_until
from harness.admin_port import make_tls_context, send_request
from harness.load import create_accounts, create_dataset, make_group, run_load
from harness.sql import open_connection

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


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_servers_accept_the_logins_of_their_own_copies_and_report_the_outage(make_cluster, fault):
    cluster = make_cluster(server_count=2, gateway_count=1)
    account = cluster.create_account(server="s0")
    login = f"{account.name}_web"
    account.execute(f"CREATE USER {login} IDENTIFIED BY 'web'")
    etcd = cluster.etcd_members[0]
    getattr(etcd, fault)()

    for server in cluster.servers:
        with open_connection(server.sql_port, login, "web") as connection:
            assert query_value(connection, "SELECT CURRENT_USER()") == f"{login}@%"
        with pytest.raises(pymysql.OperationalError, match="1045"):
            open_connection(server.sql_port, login, "wrong")

    context = make_tls_context(cluster.directory / "certificates")
    members = [*cluster.servers, *cluster.gateways]
    for member in members:
        wait_until(lambda: "(etcd) is unavailable" in member.read_log(), "the outage is logged")
        assert member.read_metrics()["tenantdb_directory_available"] == 0
        status, body = send_request(member.get_port("admin.listen"), context, "/readyz")
        assert status == 200 and "(etcd) unavailable" in body

    etcd.restart()
    for member in members:
        wait_until(lambda: "is available again" in member.read_log(), "its end is logged")
        assert member.read_metrics()["tenantdb_directory_available"] == 1
