"""`import --all` moves every account of a server, and continues after a kill."""

import json
from contextlib import closing

from harness import MariaDb
from harness.hosted_account import (BINLOG_OPTIONS, HostedAccount, read_import_result,
                                    start_import_command)
from harness.statement_proxy import StatementProxy


def test_kill_blocker_and_repetition(cluster, tmp_path):
    with closing(MariaDb(tmp_path / "source", *BINLOG_OPTIONS)) as source, \
            closing(StatementProxy(source.port)) as proxy:
        blocked, renamed, *others = customers = [HostedAccount(source, 2) for _ in range(12)]
        for customer in customers:
            customer.execute(f"CREATE TABLE t SELECT '{customer.name}' AS name")
        blocked.execute("CREATE TABLE unsupported (x INT NOT NULL) ENGINE=CSV")
        renamed.run_import(cluster)

        def start_command():
            return start_import_command(
                source, "--cluster", cluster.directory, "--all", "--jobs=3",
                f"--on-switch=echo $TENANTDB_ACCOUNT >> {tmp_path}/switched", port=proxy.port)

        proxy.intercept_sequence(["HANDLER FOR 1094"] * 5, lambda: command.kill())
        command = start_command()
        command.communicate()
        assert not proxy.has_pending_callbacks()
        accounts = {account["name"]: account
                    for account in read_import_result(start_command(), 1)["accounts"]}
        assert {name: account["state"] for name, account in accounts.items()} == {
            blocked.login: "failed", renamed.login: "skipped",
            **{customer.login: "completed" for customer in others}}, json.dumps(accounts)
        assert "CSV" in accounts[blocked.login]["message"]
        blocked.execute("DROP TABLE unsupported")
        read_import_result(start_command())
        for customer in customers:
            assert customer.execute(
                "SELECT * FROM t", port=cluster.servers[1].sql_port) == [(customer.name,)]
        assert set((tmp_path / "switched").read_text().split()) == {
            customer.login for customer in [blocked, *others]}
