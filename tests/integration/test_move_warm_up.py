"""A planned switch first loads the account's cached rows on the new owner."""

from harness import wait_until

ROW_COUNT = 8000
ROW_BYTES = 1000
READ_COUNT = 1000


def get_row_cache_bytes(server):
    return server.read_metrics()['tenantdb_engine_memory_bytes{use="row_cache"}']


def test_standby_loads_the_rows_that_the_owner_has_cached(make_cluster):
    cluster = make_cluster(server_count=2, copies=2)
    account = cluster.create_account(server="s0")
    # Both copies write a commit of this size straight to table files.
    rows = ",".join(f"({index}, REPEAT('x', {ROW_BYTES}))" for index in range(ROW_COUNT))
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY, v TEXT)",
                    f"INSERT INTO shop.t VALUES {rows}")

    # A warm-up has a timeout, so a busy machine may need several. No client reads on s1.
    def read_and_switch():
        account.execute(*(f"SELECT v FROM shop.t WHERE id = {index}"
                          for index in range(READ_COUNT)))
        account.move_to("s1")
        account.move_to("s0")
        return get_row_cache_bytes(cluster.servers[1]) > READ_COUNT * ROW_BYTES

    wait_until(read_and_switch)
