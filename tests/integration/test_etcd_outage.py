"""Commits never touch etcd."""

import shlex

from harness.load import create_accounts, create_dataset, make_group, run_load

OUTAGE_SECONDS = 60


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
