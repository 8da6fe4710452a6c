"""The cache of table definitions is bounded."""

from harness import query_rows

MIB = 1 << 20


def test_cached_definitions_stay_within_the_memory_limit(make_cluster):
    cluster = make_cluster(
        server_count=1, settings={"limits.server_memory": 512 * MIB, "threads": 2})
    account = cluster.create_account()
    columns = ",".join(f"c{index} INT COMMENT '{'x' * 1000}'" for index in range(400))
    table_count = 300  # Each definition takes 500 KiB.
    account.execute(
        "CREATE DATABASE shop", "USE shop", f"CREATE TABLE template ({columns})",
        *(f"CREATE TABLE t{index} LIKE template" for index in range(table_count)))
    for index in range(table_count):
        with account.connect("shop") as connection:
            query_rows(connection, f"SELECT * FROM t{index}")
    assert cluster.servers[0].read_metrics()["tenantdb_session_memory_bytes"] < 200 * MIB
