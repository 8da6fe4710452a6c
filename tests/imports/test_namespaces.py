"""Two old servers have a login of the same name, and both keep working."""

import copy
from contextlib import closing

import pymysql
import pytest

from harness import CommandError, MariaDb, query_value
from harness.hosted_account import (BINLOG_OPTIONS, HostedAccount, read_import_result,
                                    start_import_command)
from harness.sql import open_connection


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(start=False, server_count=2, gateway_count=2)
    for gateway, name in zip(cluster.gateways, ["old1", "old2"]):
        gateway.configure({"sql.login_namespace": name})
    cluster.start()
    return cluster


def read_database(member, user, password="test-password"):
    with open_connection(member.sql_port, user, password) as connection:
        return query_value(connection, "SELECT MAX(schema_name) FROM information_schema.schemata")


def test_same_login_from_two_servers(cluster, customer, tmp_path):
    customer.execute("CREATE TABLE t SELECT 'first' AS server")
    with closing(MariaDb(tmp_path / "second", *BINLOG_OPTIONS)) as second_server:
        twin = copy.copy(customer)
        twin.source = second_server
        other = HostedAccount(second_server)
        other.execute("CREATE TABLE t (n INT)")
        other.execute_as_administrator(
            f"CREATE DATABASE {twin.databases[0]}", f"GRANT ALL ON {twin.databases[0]}.* "
            f"TO {twin.login} IDENTIFIED BY '{twin.password}'")
        twin.execute("CREATE TABLE t SELECT 'second' AS server")
        customer.run_import(cluster, "--namespace=old1", "--reverse-replication")
        arguments = [second_server, "--cluster", cluster.directory, "--all"]
        result = read_import_result(start_import_command(*arguments, "--namespace=old1"), 1)
        assert "unique in a namespace" in str(result["accounts"])
        result = read_import_result(start_import_command(*arguments, "--namespace=old2"))
        assert {account["name"]: account["state"] for account in result["accounts"]} == {
            f"old2_{twin.login}": "completed", f"old2_{other.login}": "skipped"}
    assert [customer.execute("SELECT * FROM t", port=gateway.sql_port)
            for gateway in cluster.gateways] == [[("first",)], [("second",)]]
    with pytest.raises(pymysql.Error, match="1045"):
        customer.connect(cluster.servers[0].sql_port)
    read_import_result(customer.start_rollback(cluster))
    assert customer.execute("SELECT * FROM t") == [("first",)]


def test_names_stay_in_their_namespace(cluster, tmp_path):
    members = {"": cluster.servers[1], "old1": cluster.gateways[0], "old2": cluster.gateways[1]}
    for name, member in members.items():
        cluster.run("account", "create", f"owner{name}", "--namespace", name, stdin="test-password")
        with open_connection(member.sql_port, f"owner{name}", "test-password") as connection:
            for statement in [f"CREATE DATABASE z{name}", "CREATE USER dropped",
                              "DROP USER dropped",
                              "GRANT ALL ON *.* TO web IDENTIFIED BY 'test-password'"]:
                connection.query(statement)

    def check_logins():
        for name, member in members.items():
            assert read_database(member, "web") == f"z{name}"
        for member, user in [(members["old1"], "owner"), (members["old1"], "ownerold2"),
                             (members[""], "old1\x1fweb")]:
            with pytest.raises(pymysql.Error, match="1045"):
                read_database(member, user)

    check_logins()
    assert cluster.run_json("account", "show", "ownerold1")["namespace"] == "old1"
    with pytest.raises(CommandError, match="taken by a login"):
        cluster.run("account", "create", "web", "--namespace=old1", stdin="x")
    cluster.run("account", "create", "dropped", "--namespace=old1", stdin="x")

    cluster.run("snapshot", "create", "ownerold1", "--output", tmp_path / "snapshot")
    cluster.run("account", "drop", "ownerold1", "--purge")
    cluster.run("restore", "restored", "--snapshot", tmp_path / "snapshot", "--no-replay")
    cluster.run("account", "drop", "ownerold2")
    cluster.run("account", "undrop", "ownerold2", "--as", "renamed")
    for _ in range(2):
        check_logins()
        assert read_database(members["old1"], "restored") == "zold1"
        assert read_database(members["old2"], "renamed") == "zold2"
        cluster.run("directory", "rebuild")
        for gateway in cluster.gateways:
            gateway.restart()
