"""COUNT(*) of a whole table uses its stored count only where a scan would give the same."""

from harness.lock_waits import open_session
from harness.sql import query_rows
from harness.tenant import Tenant

COUNT = "SELECT COUNT(*) FROM posts"


def test_count_follows_the_snapshot_and_own_writes(tenant: Tenant) -> None:
    tenant.execute("CREATE TABLE posts (id INT PRIMARY KEY)", "INSERT INTO posts VALUES (1), (2)")
    with open_session(tenant, "BEGIN") as connection:
        assert query_rows(connection, COUNT) == [(2,)]
        tenant.execute("INSERT INTO posts VALUES (3)")
        assert query_rows(connection, COUNT) == [(2,)]
        tenant.move()
        assert query_rows(connection, COUNT) == [(2,)]
        query_rows(connection, "BEGIN")
        assert query_rows(connection, COUNT) == [(3,)]
        query_rows(connection, "DELETE FROM posts WHERE id < 3")
        assert query_rows(connection, COUNT) == [(1,)]
        assert tenant.execute(COUNT) == [(3,)]
