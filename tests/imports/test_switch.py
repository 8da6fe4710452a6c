"""No acknowledged write is lost at the switch, whichever process dies."""

import copy
import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import datetime, timezone

import pymysql
import pytest

from harness import MariaDb, query_rows, wait_until
from harness.archive import restore_all, wait_until_archived
from harness.commands import run_tenantdb
from harness.hosted_account import BINLOG_OPTIONS, HostedAccount, read_import_result
from harness.import_faults import STEPS, VICTIMS
from harness.import_load import create_ledgers, find_violations, run_writers
from harness.sql import get_error_number
from imports.contents import assert_same_contents


def test_busy_account_beside_a_neighbour(customer, cluster, source):
    neighbour = HostedAccount(source)
    create_ledgers(customer, 500)
    create_ledgers(neighbour, 1)
    port = cluster.servers[0].sql_port
    with run_writers(neighbour, [source.port], 200, 2) as neighbour_record:
        with run_writers(customer, [source.port, port], 200, 3) as record:
            result = customer.run_import(cluster)
    assert result["state"] == "completed" and result["rows_compared"] > 3000
    assert find_violations(customer, port, record) == []
    assert not neighbour_record.error_counts
    status = cluster.run_json("account", "show", customer.name)
    assert status["state"] == "active"
    assert [database["name"] for database in status["databases"]] == customer.databases
    cluster.run("verify", customer.name)
    assert customer.run_import(cluster)["write_pause_ms"] == pytest.approx(result["write_pause_ms"])

    customer.execute(*(f"DELETE FROM {name}.entries" for name in customer.databases), port=port)
    assert "lost writes" in find_violations(customer, port, record)[0]


@pytest.mark.parametrize("victim", VICTIMS)
def test_kill_at_each_step(proxies, source, victim):
    port = proxies.cluster.servers[1].sql_port
    for step in STEPS:
        customer = HostedAccount(source, 2)
        create_ledgers(customer, 100)
        with run_writers(customer, [source.port, port], 200, 2) as record:
            assert proxies.import_with_kill(customer, victim, step)["state"] == "completed", step
        assert find_violations(customer, port, record) == [], step
        with pytest.raises(pymysql.Error, match="1290.*moved to tenantdb"):
            customer.execute_as_administrator("DELETE FROM balances")


def test_repetition_seals_a_source_that_restarted_after_the_end(customer, cluster, proxy, source):
    customer.execute("CREATE TABLE t SELECT 1 AS n")
    is_source_killed = threading.Event()
    proxy.intercept_statement("CREATE TRIGGER", is_source_killed.wait)
    try:
        assert customer.run_import(cluster, port=proxy.port)["state"] == "completed"
    finally:
        source.kill()
        is_source_killed.set()
        source.start()
    with pytest.raises(pymysql.Error, match="4151"):
        customer.connect()
    assert customer.run_import(cluster)["state"] == "completed"
    with pytest.raises(pymysql.Error, match="1290.*moved to tenantdb"):
        customer.execute_as_administrator("DELETE FROM t")


def test_source_resumes_while_the_command_hangs_with_the_lock(customer, cluster, proxy):
    customer.execute("CREATE TABLE t (n INT)")
    is_paused = threading.Event()

    def pause_command():
        command.send_signal(signal.SIGSTOP)
        is_paused.set()

    proxy.intercept_statement(
        "` WRITE", lambda: proxy.intercept_statement("SHOW DATA", pause_command))
    command = customer.start_import(cluster, port=proxy.port)
    try:
        wait_until(is_paused.is_set, "the command has applied the binlog under the lock")
        customer.execute("INSERT t VALUES (1)")
        assert "another import" in read_import_result(customer.start_import(cluster), 1)
    finally:
        command.send_signal(signal.SIGCONT)
    assert read_import_result(command)["retries"]
    assert_same_contents(customer, cluster)


def test_late_write_of_an_administrator_is_reported(customer, cluster, proxy, source):
    customer.execute("CREATE TABLE t (n INT)")
    proxy.intercept_statement("CREATE TRIGGER", lambda: (source.kill(), command.kill()))
    command = customer.start_import(cluster, port=proxy.port)
    command.communicate()
    source.kill()
    source.start()
    with pytest.raises(pymysql.Error, match="4151"):
        customer.connect()
    customer.execute_as_administrator("INSERT t VALUES (1)")
    for _ in range(2):
        message = read_import_result(customer.start_import(cluster), 1)
        assert "took writes after the switch" in message and "`t`" in message
    assert customer.run_import(cluster, "--accept-data-loss")["state"] == "completed"


def test_session_in_a_routine_of_another_definer_is_closed(customer, cluster, source):
    customer.execute_as_administrator(
        "CREATE TABLE t SELECT 1 AS n", "CREATE PROCEDURE pause() DO SLEEP(60)")
    with customer.connect() as connection, source.connect(customer.databases[0]) as administrator, \
            ThreadPoolExecutor() as executor:
        call = executor.submit(get_error_number, connection, "CALL pause()")
        wait_until(lambda: query_rows(
            administrator, "SELECT 1 FROM information_schema.processlist "
            f"WHERE id = {connection.thread_id()} AND user = '{source.user}'"), "the call runs")
        customer.run_import(cluster)
        assert query_rows(administrator, "SELECT id FROM information_schema.processlist "
                          f"WHERE id = {connection.thread_id()}") == []
        assert call.result() in (1927, 2013)
    assert_same_contents(customer, cluster)


@pytest.mark.parametrize("exit_code", [0, 1], ids=["completed", "sealing"])
def test_other_server_of_the_same_identity_is_left_unchanged(cluster, tmp_path, exit_code):
    with closing(MariaDb(tmp_path / "source", *BINLOG_OPTIONS)) as first_source:
        customer = HostedAccount(first_source)
        customer.execute("CREATE TABLE t SELECT 1 AS n")
        for _ in range(2):  # The repetition waits for the seal.
            read_import_result(
                customer.start_import(cluster, f"--on-switch=exit {exit_code}"), exit_code)
    shutil.rmtree(tmp_path / "source")
    with closing(MariaDb(tmp_path / "source", *BINLOG_OPTIONS)) as customer.source:
        customer.create_login_and_databases()
        customer.execute("CREATE TABLE t SELECT 2 AS n")
        command = customer.start_import(cluster, f"--on-switch=touch {tmp_path}/switched")
        assert "another server" in read_import_result(command, 1)
        assert customer.execute("INSERT t VALUES (3)", "SELECT * FROM t") == [(2,), (3,)]
    assert not (tmp_path / "switched").exists()


def test_switch_over_a_slow_link(customer, cluster, proxy):
    def delay_position_query():
        time.sleep(0.06)
        proxy.intercept_statement("binlog_snapshot", delay_position_query)

    customer.execute("CREATE TABLE t SELECT 1 AS n")
    delay_position_query()
    customer.run_import(cluster, "--parallel=1", port=proxy.port)
    assert_same_contents(customer, cluster)


def test_idle_transaction_of_the_account_is_closed(customer, cluster):
    customer.execute("CREATE TABLE t (n INT)")
    with customer.connect(autocommit=False) as connection:
        query_rows(connection, "INSERT t VALUES (1)")
        assert "keeps a table in use" in customer.run_import(cluster)["retries"][0]
        assert get_error_number(connection, "COMMIT") in (2006, 2013)
    assert_same_contents(customer, cluster)


def test_transaction_of_an_administrator_stops_the_switch(customer, cluster, source):
    customer.execute("CREATE TABLE t (n INT)")
    with source.connect(customer.databases[0], autocommit=False) as connection:
        query_rows(connection, "INSERT t VALUES (1)")
        message = read_import_result(customer.start_import(cluster), 1)
        assert f"id={connection.thread_id()} login={source.user}" in message
        customer.execute("INSERT t VALUES (2)")
        connection.commit()
    customer.run_import(cluster)
    assert_same_contents(customer, cluster)


def test_cancellation_after_the_switch(customer, cluster):
    customer.execute("CREATE TABLE t (n INT)")
    customer.run_import(cluster)
    assert "--accept-data-loss" in read_import_result(customer.start_import(cluster, "--cancel"), 1)
    assert customer.run_import(cluster, "--cancel", "--accept-data-loss")["state"] == "cancelled"
    assert customer.execute("INSERT t VALUES (1)", "SHOW TRIGGERS") == []
    with pytest.raises(pymysql.Error, match="suspended"):
        customer.connect(cluster.servers[0].sql_port)
    assert "was cancelled" in read_import_result(customer.start_import(cluster), 1)


def test_failed_switch_command_runs_again(customer, cluster, tmp_path):
    command = customer.start_import(cluster, "--on-switch=exit 3")
    assert "exit_code=3" in read_import_result(command, 1)
    customer.run_import(cluster, f"--on-switch=echo done$MYSQL_PWD | tee {tmp_path}/output")
    assert (tmp_path / "output").read_text() == "done\n"


def test_switch_command_runs_again_while_the_source_is_down(customer, cluster, proxy, tmp_path):
    read_import_result(customer.start_import(cluster, "--on-switch=exit 3", port=proxy.port), 1)
    proxy.close()
    command = customer.start_import(
        cluster, f"--on-switch=touch {tmp_path}/switched", "--retry-timeout=0s", port=proxy.port)
    assert "served by tenantdb" in read_import_result(command, 1)
    assert (tmp_path / "switched").exists()


def test_power_loss_that_truncates_the_binlog(customer, cluster, source):
    customer.execute("CREATE TABLE t (n INT)", "INSERT t VALUES (1)")
    [(name, synced_bytes, *_)] = customer.execute_as_administrator("SHOW MASTER STATUS")
    customer.execute("INSERT t VALUES (2)")
    customer.run_import(cluster, "--no-switch")
    customer.execute("INSERT t VALUES (3)")
    source.kill()
    os.truncate(source.directory / "data" / name, synced_bytes)
    source.start()
    customer.execute("INSERT t VALUES (4)")
    customer.run_import(cluster)
    assert_same_contents(customer, cluster)


def test_cancellation_keeps_the_fence_of_another_import(customer, cluster):
    customer.execute("CREATE TABLE t (n INT)")
    abandoned = copy.copy(customer)
    abandoned.name += "x"
    customer.execute_as_administrator(f"ALTER USER {customer.login} ACCOUNT LOCK")
    abandoned.run_import(cluster, "--no-switch", "--skip-logins", customer.login)
    customer.execute_as_administrator(f"ALTER USER {customer.login} ACCOUNT UNLOCK")
    customer.run_import(cluster)
    assert abandoned.run_import(cluster, "--cancel")["state"] == "cancelled"
    with pytest.raises(pymysql.Error, match="1290"):
        customer.execute_as_administrator("INSERT t VALUES (1)")


def test_cancellation_after_a_restore_to_before_the_switch(customer, make_cluster):
    cluster = make_cluster(server_count=1)
    customer.execute("CREATE TABLE t (n INT)")
    customer.run_import(cluster, "--no-switch")
    target_time = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    customer.run_import(cluster)
    wait_until_archived(cluster)
    cluster.stop(force=True)
    successor = make_cluster(server_count=1)
    restore_all(successor, f"file://{cluster.directory}/archive", "--to-time", target_time)
    assert "--accept-data-loss" in str(customer.run_import(successor, "--cancel")["warnings"])
    successor.run("account", "drop", customer.name)
    result = customer.run_import(successor, "--cancel", "--accept-data-loss")
    assert "logins stay locked" in str(result["warnings"])
    assert customer.execute_as_administrator("INSERT t VALUES (1)", "SHOW TRIGGERS") == []


def test_repeated_cancellation_keeps_the_seal_of_another_import(customer, make_cluster):
    first_cluster, second_cluster = make_cluster(server_count=1), make_cluster(server_count=1)
    customer.execute("CREATE TABLE t (n INT)")
    customer.run_import(first_cluster)
    customer.run_import(first_cluster, "--cancel", "--accept-data-loss")
    customer.run_import(second_cluster)
    customer.run_import(first_cluster, "--cancel", "--accept-data-loss")
    with pytest.raises(pymysql.MySQLError, match="1290"):
        customer.execute_as_administrator("INSERT t VALUES (1)")


def test_destination_moves_and_fails_over(customer, proxies, source):
    cluster = proxies.cluster
    create_ledgers(customer, 100)
    port = cluster.servers[0].sql_port
    proxies.source.intercept_statement(
        "SQL_NO_CACHE", lambda: cluster.run("move", customer.name, "--to=s1"))
    proxies.source.intercept_statement("ACCOUNT LOCK", cluster.servers[1].kill)
    with run_writers(customer, [source.port, port], 200, 2) as record:
        customer.run_import(cluster, "--server=s0", port=proxies.source.port)
    assert cluster.run_json("account", "show", customer.name)["epoch"] > 2
    assert find_violations(customer, port, record) == []


def test_tls_on_both_sides(make_cluster, cluster, tmp_path):
    private_cluster = make_cluster(start=False, server_count=1)
    server = private_cluster.servers[0]
    authority, certificate, key = (server.directory / server.get_setting(f"tls.{name}")
                                   for name in ["authority", "certificate", "private_key"])
    other_authority = cluster.servers[0].directory / server.get_setting("tls.authority")
    server.configure(
        {"sql.require_tls": True, "sql.certificate": str(certificate), "sql.private_key": str(key)})
    private_cluster.start()
    with closing(MariaDb(tmp_path, *BINLOG_OPTIONS, f"--ssl-cert={certificate}",
                         f"--ssl-key={key}")) as source:
        customer = HostedAccount(source)
        customer.execute("CREATE TABLE t SELECT 1")
        for side in ["source", "destination"]:
            command = customer.start_import(
                private_cluster, f"--{side}-ca={other_authority}", "--retry-timeout=0s")
            assert f"{side}: error 2026" in read_import_result(command, 1)
        customer.run_import(
            private_cluster, f"--source-ca={authority}", f"--destination-ca={authority}")
        unverified = HostedAccount(source)
        unverified.run_import(private_cluster, "--ssl-mode=REQUIRED")


@pytest.mark.parametrize("tls_arguments", [[], ["--ssl-mode=required"]])
def test_source_without_tls_gets_no_login_by_default(source, tls_arguments):
    user = "unknown_" + str(len(tls_arguments))
    url = f"mysql://{user}@127.0.0.1:{source.port}"
    result = run_tenantdb("import", "--check", "--from", url, *tls_arguments, check=False)
    assert result.returncode == 1 and "--ssl-mode" in result.stderr
    assert user not in (source.directory / "log").read_text()
    run_tenantdb("import", "--check", "--from", url, "--ssl-mode=disabled", check=False)
    wait_until(lambda: user in (source.directory / "log").read_text(), "the login is logged")
