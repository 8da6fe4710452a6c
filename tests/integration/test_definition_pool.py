"""Table definitions that many sessions load at once."""

from concurrent.futures import ThreadPoolExecutor

from harness import query_value

TABLE_COUNT = 200


def test_sessions_of_one_event_loop_load_wide_decimal_defaults(make_cluster):
    """Such a default is allocated, which is a preemption point."""
    cluster = make_cluster(server_count=1, copies=1, settings={"threads": 2})
    account = cluster.create_account()
    columns = ", ".join(f"price_{index} DECIMAL(65,30) DEFAULT 1.5" for index in range(3))
    account.execute("CREATE DATABASE d", *(
        f"CREATE TABLE d.t{index} (id_{index} INT, {columns})" for index in range(TABLE_COUNT)))

    def count_columns(_):
        query = "SELECT COUNT(*) FROM information_schema.COLUMNS WHERE table_schema = 'd'"
        with account.connect(read_timeout=60) as connection:
            return {query_value(connection, query) for _ in range(100)}

    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(count_columns, range(8))) == [{4 * TABLE_COUNT}] * 8
