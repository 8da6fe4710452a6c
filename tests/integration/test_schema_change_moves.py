"""A move continues a running table copy or index build on the destination."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import query_rows, wait_until
from harness.tenant import Tenant

ROW_COUNT = 40_000
BATCH_COUNT = ROW_COUNT * 1000 // (256 << 10)


@pytest.fixture
def tenant(account):
    return create_table(account)


def create_table(account):
    tenant = Tenant.create_in_account(account)
    tenant.execute("CREATE TABLE t (id INT PRIMARY KEY, k INT, padding TEXT)", *(
        "INSERT INTO t VALUES " + ",".join(
            f"({index}, {index}, REPEAT('x', 1000))" for index in range(start, start + 4000))
        for start in range(0, ROW_COUNT, 4000)))
    return tenant


def run_during_moves(account, tenant, statement, write=None):
    """Switches between the two copies until `statement` ends. Returns its counts of rows and
    warnings, and the number of commits that changed no visible row."""
    first_position = account.get_status()["databases"][0]["position"] + 1
    is_done = threading.Event()

    def alter_table():
        try:
            with tenant.connect() as connection, connection.cursor() as cursor:
                cursor.execute("SET sql_mode = ''")
                row_count = cursor.execute(statement)
                return row_count, query_rows(connection, "SELECT @@warning_count")[0][0]
        finally:
            is_done.set()

    def write_rows():
        with tenant.connect() as connection:
            while write and not is_done.is_set():
                query_rows(connection, write())

    with ThreadPoolExecutor() as pool:
        alteration, *writers = [pool.submit(task) for task in [alter_table, write_rows, write_rows]]
        move_count = 0
        while not is_done.is_set() and move_count < 8:
            account.move_to(account.get_status()["standby"] or account.get_owner())
            move_count += 1
        for writer in writers:
            writer.result()
    lines = [line for line in account.read_change_log(tenant.database)
             if line["position"] >= first_position]
    assert tenant.execute("CHECK TABLE t")[0][3] == "OK"
    account.verify()
    return *alteration.result(), sum(not line["changes"] for line in lines)


def test_copy_continues_with_its_counts_and_generated_values(account, tenant):
    row_count, warning_count, commit_count = run_during_moves(
        account, tenant,
        "ALTER TABLE t MODIFY k SMALLINT, ADD n SERIAL, ADD token CHAR(36) DEFAULT (UUID()), "
        "ADD salt DOUBLE DEFAULT (RAND())")
    assert (row_count, warning_count) == (ROW_COUNT, ROW_COUNT - 2**15)
    assert commit_count < BATCH_COUNT + 10
    assert tenant.execute("SELECT SUM(n = id + 1), COUNT(DISTINCT token) FROM t") == [
        (ROW_COUNT, ROW_COUNT)]
    assert tenant.execute("SELECT COUNT(DISTINCT salt) FROM t")[0][0] > 0.99 * ROW_COUNT


@pytest.mark.parametrize("clause", [
    "ADD KEY i (k, padding(500))", "ADD UNIQUE i (k, id)", "MODIFY k CHAR(9), ADD KEY i (k)"])
def test_alteration_continues_beside_writers(account, tenant, clause):
    updated_ids = []

    def write():
        updated_ids.append(row_id := random.randrange(ROW_COUNT))
        return f"UPDATE t SET k = k + 1 WHERE id = {row_id}"

    *_, commit_count = run_during_moves(account, tenant, f"ALTER TABLE t {clause}", write)
    assert commit_count < BATCH_COUNT + 20
    expected = [(sum(range(ROW_COUNT)) + len(updated_ids),)]
    assert tenant.execute("SELECT SUM(k) FROM t IGNORE INDEX (i)") == expected
    assert tenant.execute("SELECT SUM(k) FROM t FORCE INDEX (i)") == expected


@pytest.mark.parametrize("clause", ["ADD KEY i (k)", "MODIFY k CHAR(9), ADD KEY i (k)"])
def test_write_before_the_statement_resumes_is_not_lost(make_cluster, clause):
    cluster = make_cluster(server_count=2, gateway_count=1)
    account = cluster.create_account(server="s0")
    tenant = create_table(account)

    def get_position():
        return account.get_status()["databases"][0]["position"]

    expected_position = get_position() + BATCH_COUNT - 1
    with (tenant.connect() as reader, account.connect(tenant.database, "g0") as connection,
          ThreadPoolExecutor() as pool):
        query_rows(reader, "BEGIN")
        query_rows(reader, "SELECT COUNT(*) FROM t")
        alteration = pool.submit(query_rows, connection, f"ALTER TABLE t {clause}")
        wait_until(lambda: get_position() >= expected_position)
        cluster.gateways[0].pause()
        account.move_to("s1")
        query_rows(reader, "UPDATE t SET k = -1 WHERE id = 7")
        query_rows(reader, "COMMIT")
        cluster.gateways[0].resume()
        alteration.result()
    assert tenant.execute("SELECT id FROM t FORCE INDEX (i) WHERE k IN ('-1', '7')") == [(7,)]
    assert tenant.execute("SELECT id FROM t FORCE INDEX (i) WHERE k = '-1'") == [(7,)]
    assert tenant.execute("CHECK TABLE t")[0][3] == "OK"
