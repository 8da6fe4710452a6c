"""DROP USER frees its names in the directory, and no others, whichever owner ends it."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import query_rows, wait_until
from harness.shop import create_shop, open_session, wait_for_standby
from harness.sql import get_error_number

NAMES = [f"web{index}" for index in range(60)]


@pytest.mark.parametrize("change", ["move", "pause"])
def test_owner_changes_while_drop_user_frees_names(make_cluster, change):
    cluster = make_cluster(server_count=2, gateway_count=1)
    account, other = create_shop(cluster), cluster.create_account(server="s1").connect()
    connection = open_session(account, "CREATE USER " + ", ".join(NAMES))
    observer, etcd = account.connect(), cluster.etcd_members[0]
    recreated_names = NAMES[::2]
    with ThreadPoolExecutor() as pool:
        etcd.pause()
        drop = pool.submit(query_rows, connection, "DROP USER " + ", ".join(NAMES))
        wait_until(lambda: get_error_number(observer, "SHOW GRANTS FOR web0"), "it has committed")
        if change == "pause":
            cluster.servers[0].pause()
        etcd.resume()
        if change == "move":
            account.move_to("s1")
        drop.result()
    query_rows(connection, "CREATE USER " + ", ".join(recreated_names))
    cluster.servers[0].resume()
    wait_for_standby(account)
    assert [
        name for name in NAMES if get_error_number(other, f"CREATE USER {name}")
    ] == recreated_names
