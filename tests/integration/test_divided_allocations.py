"""A request fails before it exhausts memory, also if it consists of many small allocations."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pymysql
import pytest

from harness import query_rows, query_value
from harness.isolation import read_memory_status
from harness.sql import get_error_number

MIB = 1 << 20
OUT_OF_MEMORY_ERROR = 1037
SERVER_MEMORY_BYTES = 512 * MIB


def list_names(count):
    return ",".join(f"v{index}" for index in range(count))


def repeat_argument(argument, count=5000):
    return ",".join([argument] * count)


def read_peak_session_bytes(member):
    return member.read_metrics()["tenantdb_session_memory_peak_bytes"]


@pytest.fixture
def small_cluster(make_cluster):
    return make_cluster(server_count=1, settings={
        "limits.server_memory": SERVER_MEMORY_BYTES, "threads": 2})


DECLARATION = f"DECLARE {list_names(5000)} LONGTEXT DEFAULT REPEAT('a', 250000);"
STATEMENTS = {
    "variables": f"BEGIN NOT ATOMIC {DECLARATION} END",
    "variables_after_commit": f"BEGIN NOT ATOMIC DELETE FROM t; BEGIN {DECLARATION} END; END",
    "select_into": f"BEGIN NOT ATOMIC DECLARE {list_names(4000)} LONGBLOB;"
                   f" SELECT {repeat_argument('line', 4000)} INTO {list_names(4000)} FROM t; END",
    "collection": f"SELECT GeometryCollection({repeat_argument('points', 1000)}) IS NULL FROM t",
    "lines": f"SELECT MultiLineString({repeat_argument('line')}) IS NULL FROM t",
    "empty_collections": "SELECT ST_NumGeometries(CONCAT(x'000000000107000000', x'C0CF6A00', "
                         "REPEAT(x'010700000000000000', 7000000)))",
}


@pytest.mark.parametrize("name", STATEMENTS)
def test_statement_fails_within_the_memory_limit(small_cluster, name):
    account = small_cluster.create_account()
    account.execute(
        "CREATE DATABASE d", "USE d",
        "CREATE TABLE t AS SELECT"
        " ST_GeomFromText(CONCAT('MULTIPOINT(', REPEAT('0 0,', 11000), '0 0)')) AS points,"
        " ST_GeomFromText(CONCAT('LINESTRING(', REPEAT('0 0,', 15000), '0 0)')) AS line")
    with account.connect("d") as connection:
        assert get_error_number(connection, STATEMENTS[name]) == OUT_OF_MEMORY_ERROR
        assert query_value(connection, "SELECT 1") == 1
    assert read_memory_status(small_cluster.servers[0], "VmHWM") < SERVER_MEMORY_BYTES


def test_listings_hold_one_program_at_a_time(small_cluster):
    account = small_cluster.create_account()
    body = f"DO '{'a' * 500_000}'"
    account.execute(
        "CREATE DATABASE d", "USE d",
        *(f"CREATE PROCEDURE p{index}(a INT) {body}" for index in range(80)),
        *(f"CREATE EVENT e{index} ON SCHEDULE EVERY 1 DAY DISABLE DO {body}"
          for index in range(80)))
    with account.connect("d") as connection:
        assert len(query_rows(connection, "SHOW PROCEDURE STATUS")) == 80
        assert len(query_rows(connection, "SHOW EVENTS")) == 80
        assert query_value(connection, "SELECT COUNT(*) FROM information_schema.PARAMETERS") == 80
    assert read_peak_session_bytes(small_cluster.servers[0]) < 25 * MIB


def test_gateway_admits_the_variables_of_suspended_calls(make_cluster):
    """Together, the calls hold more than the gateway's limit. It may close their sessions."""
    cluster = make_cluster(server_count=1, gateway_count=1, settings={"threads": 2})
    gateway = cluster.gateways[0]
    gateway.configure({"limits.server_memory": SERVER_MEMORY_BYTES})
    gateway.restart()
    account = cluster.create_account()
    call = (f"BEGIN NOT ATOMIC DECLARE {list_names(6)} LONGBLOB DEFAULT REPEAT('a', 9000000);"
            " SELECT 1; SELECT 2; END")

    def run_call(_):
        with account.connect(None, "g0") as connection, suppress(pymysql.OperationalError):
            with connection.cursor() as cursor:
                cursor.execute(call)

    with ThreadPoolExecutor(14) as pool:
        list(pool.map(run_call, range(14)))
    assert read_peak_session_bytes(gateway) < SERVER_MEMORY_BYTES
