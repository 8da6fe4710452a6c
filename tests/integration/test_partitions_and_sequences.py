"""Partitions, sequences and address types through dumps, moves, restores and crashes."""

import re

from harness import Account, query_rows, query_value, wait_until
from harness.sql import get_error_number
from harness.tenant import Tenant
from test_dumps import create_dump, import_dump, read_definitions, read_rows

SCHEMA = [
    "CREATE SEQUENCE s START WITH 10 INCREMENT BY 10 NOCACHE",
    "CREATE TABLE t (id BIGINT PRIMARY KEY, address INET6, KEY (address)) CHARSET utf8mb4"
    " PARTITION BY RANGE (id) (PARTITION a VALUES LESS THAN (15),"
    " PARTITION b VALUES LESS THAN (25), PARTITION c VALUES LESS THAN (35))",
    "INSERT INTO t VALUES (NEXTVAL(s), '::1'), (NEXTVAL(s), '::2'), (NEXTVAL(s), NULL)",
]


def test_dump_round_trip(account, mariadb):
    source, destination = Tenant.create_in_mariadb(mariadb), Tenant.create_in_mariadb(mariadb)
    tenant = Tenant.create_in_account(account)
    source.execute(*SCHEMA)
    import_dump(tenant, create_dump(source))
    import_dump(destination, re.sub(rb"DEFINER=`\S+`", b"", create_dump(tenant)))
    for copy in (tenant, destination):
        assert read_definitions(copy) == read_definitions(source)
        assert read_rows(copy)["t"] == read_rows(source)["t"]
        assert copy.execute("SELECT NEXTVAL(s), id FROM t PARTITION (b)") == [(40, 20)]


def test_restore_brings_back_a_dropped_partition(account):
    tenant = Tenant.create_in_account(account)
    tenant.execute(*SCHEMA)
    target = ["--to-sequence", account.get_status()["sequence"]]
    tenant.execute("ALTER TABLE t DROP PARTITION a, c")
    tenant.move()
    with tenant.connect() as connection:
        assert get_error_number(connection, "INSERT INTO t (id) VALUES (NEXTVAL(s))") == 1526
        assert query_rows(connection, "SELECT * FROM t PARTITION (b)") == [(20, "::2")]
    account.cluster.run("restore", account.name, "--in-place", *target)
    account.cluster.run(
        "clone", f"{account.name}/{tenant.database}", f"{account.name}/copy", *target)
    for database, min_value in [(tenant.database, 50), ("copy", 40)]:
        assert tenant.execute(f"SELECT SUM(id) FROM {database}.t PARTITION (a, c)") == [(40,)]
        assert tenant.execute(f"SELECT NEXTVAL({database}.s)")[0][0] >= min_value
    account.verify()


def test_copies_continue_after_values_that_no_commit_has_stored(account, tmp_path):
    cluster, snapshot = account.cluster, tmp_path / "snapshot"
    account.execute("CREATE DATABASE shop", "CREATE SEQUENCE shop.s", "DO SETVAL(shop.s, 500)",
                    "DO NEXTVAL(shop.s)")
    target = ["--to-sequence", account.get_status()["sequence"]]
    cluster.run("snapshot", "create", account.name, "--output", snapshot)
    copy = Account(cluster, f"{account.name}copy", account.password)
    cluster.run("restore", copy.name, "--snapshot", snapshot)
    account.execute("DROP SEQUENCE shop.s")
    cluster.run("restore", account.name, "--in-place", *target)
    cluster.run("clone", f"{account.name}/shop", f"{account.name}/copy")
    for holder, database in [(copy, "shop"), (account, "copy"), (account, "shop")]:
        assert holder.execute(f"SELECT NEXTVAL({database}.s) > 501") == [(1,)], database


def test_sequence_repeats_no_value_after_crashes(make_cluster):
    cluster = make_cluster(server_count=2, gateway_count=1)
    account = cluster.create_account(server="s0")
    account.execute("CREATE DATABASE shop", "CREATE SEQUENCE shop.s")
    values = []
    with account.connect("shop", "g0") as connection:
        for _ in range(3):
            wait_until(lambda: account.get_status()["standby"], "the account has a standby")
            values += [query_value(connection, "SELECT NEXTVAL(s)") for _ in range(3)]
            owner = cluster.get_server(account.get_owner())
            owner.kill()
            assert query_value(connection, "SELECT LASTVAL(s)") == values[-1]
            owner.start()
    assert values == sorted(set(values))
