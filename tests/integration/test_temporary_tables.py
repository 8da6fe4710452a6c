"""What a rollback keeps of temporary tables, and when their rows are freed."""

from typing import Callable

import pytest

from harness import Cluster
from harness.lock_waits import open_session
from harness.sql import query_rows, query_value
from harness.tenant import Tenant


def test_rollback_keeps_the_rows_of_create_table_select(tenant: Tenant) -> None:
    connection = open_session(
        tenant, "CREATE TEMPORARY TABLE jobs (id INT)", "BEGIN", "INSERT INTO jobs VALUES (1), (2)",
        "SAVEPOINT filled", "CREATE TEMPORARY TABLE pending (KEY (id)) SELECT * FROM jobs",
    )
    for rollback, job_count in (("ROLLBACK TO filled", 2), ("ROLLBACK", 0)):
        query_rows(connection, "UPDATE pending SET id = 3 WHERE id = 1")
        tenant.move()
        query_rows(connection, rollback)
        tenant.move()
        assert query_rows(connection, "SELECT id FROM pending ORDER BY id") == [(1,), (2,)]
        assert query_value(connection, "SELECT COUNT(*) FROM jobs") == job_count


CREATE_BATCH = "CREATE TEMPORARY TABLE batch SELECT * FROM kept"


@pytest.mark.parametrize("statements", [
    [CREATE_BATCH, "DROP TEMPORARY TABLE batch"],
    [CREATE_BATCH, "BEGIN", "DROP TEMPORARY TABLE batch", "ROLLBACK"],
    ["UPDATE kept SET id = -id"],
], ids=["drop", "drop_before_rollback", "update"])
def test_obsolete_rows_do_not_count_towards_the_size_limit(
    make_cluster: Callable[..., Cluster], statements: list[str]
) -> None:
    cluster = make_cluster(server_count=2, settings={"limits.transaction_size": "64MiB"})
    rows = ",".join(f"({row_id}, REPEAT('x', 10000))" for row_id in range(1000))
    connection = open_session(
        Tenant.create_in_account(cluster.create_account(server="s0")),
        "CREATE TEMPORARY TABLE kept (id INT, body TEXT)", f"INSERT INTO kept VALUES {rows}",
        *statements * 8,
    )
    assert query_value(connection, "SELECT SUM(LENGTH(body)) FROM kept") == 10**7
