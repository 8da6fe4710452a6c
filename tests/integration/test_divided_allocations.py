"""A request fails before it exhausts memory, also if it consists of many small allocations."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pymysql
import pytest

from harness import query_rows, query_value, wait_until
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


@pytest.mark.parametrize("member_name, max_bytes", [("g0", 384 * MIB), ("s0", SERVER_MEMORY_BYTES)])
def test_variables_of_suspended_calls_are_admitted(make_cluster, member_name, max_bytes):
    """Together, the calls hold more than the member's limit. It may close their sessions."""
    cluster = make_cluster(server_count=1, gateway_count=1, settings={"threads": 2})
    member = cluster.get_member(member_name)
    member.configure({"limits.server_memory": SERVER_MEMORY_BYTES})
    member.restart()
    account = cluster.create_account()
    call = (f"BEGIN NOT ATOMIC DECLARE {list_names(6)} LONGBLOB DEFAULT REPEAT('a', 9000000);"
            " SELECT 1; SELECT 2; END")

    def run_call(_):
        with account.connect(None, "g0") as connection, suppress(pymysql.OperationalError):
            with connection.cursor() as cursor:
                cursor.execute(call)

    with ThreadPoolExecutor(14) as pool:
        list(pool.map(run_call, range(14)))
    assert read_peak_session_bytes(member) < max_bytes


def make_enum_declaration(variable_count, member_count):
    members = ",".join(f"'{index}'" for index in range(member_count))
    return f"DECLARE {list_names(variable_count)} ENUM({members});"


def test_variables_of_one_declaration_share_their_members(small_cluster):
    account = small_cluster.create_account()
    account.execute("CREATE DATABASE d", f"CREATE FUNCTION d.f() RETURNS TEXT BEGIN"
                    f" {make_enum_declaration(1000, 2000)} SET v999 = 2; RETURN v999; END")
    with account.connect("d") as connection:
        assert query_value(connection, "SELECT f()") == "1"
    assert read_peak_session_bytes(small_cluster.servers[0]) < 25 * MIB


def test_members_of_variables_count_against_the_limit_of_a_suspended_call(small_cluster):
    call = f"BEGIN NOT ATOMIC {make_enum_declaration(8000, 20000)} SELECT 1; SELECT 2; END"
    with small_cluster.create_account().connect() as connection, connection.cursor() as cursor:
        with pytest.raises(pymysql.Error, match=str(OUT_OF_MEMORY_ERROR)):
            cursor.execute(call)
            while cursor.nextset():
                pass
    assert read_memory_status(small_cluster.servers[0], "VmHWM") < SERVER_MEMORY_BYTES


def test_cached_programs_of_idle_accounts_are_evicted(small_cluster):
    """Each procedure compiles to over 15 MiB."""
    for _ in range(8):
        small_cluster.create_account().execute(
            "CREATE DATABASE d", "USE d",
            f"CREATE PROCEDURE p(a INT) IF a THEN {'SET a=a+1;' * 20000} END IF", "CALL p(0)")
    server = small_cluster.servers[0]
    wait_until(lambda: server.read_metrics()["tenantdb_session_memory_bytes"] < 64 * MIB)


def test_levels_of_a_recursive_call_share_their_program_across_a_move(make_cluster):
    cluster = make_cluster(server_count=2, gateway_count=1)
    account = cluster.create_account(server="s0")
    account.execute(
        "CREATE DATABASE d", "CREATE TABLE d.t (a INT)",
        f"CREATE PROCEDURE d.p(n INT) IF n < 0 THEN DO '{'a' * 500_000}';"
        " ELSEIF n > 0 THEN CALL p(n - 1); ELSE INSERT INTO t VALUES (1);"
        " WHILE EXISTS (SELECT * FROM t) DO DO SLEEP(0.01); END WHILE; END IF")
    with account.connect("d", "g0") as connection, ThreadPoolExecutor() as pool:
        call = pool.submit(account.execute, "SET max_sp_recursion_depth = 255", "CALL d.p(200)")
        try:
            wait_until(lambda: call.done() or query_rows(connection, "SELECT a FROM t"))
            assert account.move_to("s1")["state"] == "completed"
        finally:
            query_rows(connection, "DELETE FROM t")
        call.result()
    assert max(map(read_peak_session_bytes, cluster.servers)) < 50 * MIB
