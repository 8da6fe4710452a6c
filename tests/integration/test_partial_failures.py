"""Failures that leave a process running."""

from harness import query_rows


def test_paused_gateway_loses_its_locks(make_cluster):
    cluster = make_cluster(server_count=1, gateway_count=1)
    account = cluster.create_account()
    account.execute(
        "CREATE DATABASE shop", "CREATE TABLE shop.stock (id INT PRIMARY KEY, amount INT)",
        "INSERT INTO shop.stock VALUES (1, 10)",
    )
    holder = account.connect("shop", server="g0")
    for statement in ["DO GET_LOCK('import', 0)", "BEGIN", "UPDATE stock SET amount = 0"]:
        query_rows(holder, statement)
    cluster.get_member("g0").pause()
    assert account.execute(
        "SET innodb_lock_wait_timeout = 20", "UPDATE shop.stock SET amount = amount + 1",
        "SELECT amount, GET_LOCK('import', 20) FROM shop.stock",
    ) == [(11, 1)]
