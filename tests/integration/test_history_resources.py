"""The disk space and memory that change logs and their readers use."""

import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.isolation import read_memory_status
from harness.admin_port import make_tls_context


def create_files(cluster):
    account = cluster.create_account(server="s0")
    account.execute("CREATE DATABASE shop", "CREATE TABLE shop.files (body LONGBLOB)")
    return account


def test_budget_counts_fragments_that_another_database_retains(make_cluster):
    cluster = make_cluster(server_count=1, settings={
        "change_log.retention_size": "8MiB", "change_log.budget": "32MiB",
        "storage.checkpoint_interval": "100ms",
    })
    account, server = create_files(cluster), cluster.servers[0]
    account.execute("CREATE DATABASE audit", "CREATE TABLE audit.events (id INT)")
    for index in range(12):
        account.execute("BEGIN", "INSERT INTO shop.files VALUES (REPEAT('x', 5000000))",
                        "INSERT INTO audit.events VALUES (1)", "COMMIT")
        wait_until(lambda: all(
            database["log_bytes"] <= 8 << 20 for database in account.get_status()["databases"]))
        if index == 5:
            server.restart()
    wait_until(lambda: 32 << 20 >= sum(
        path.stat().st_size for path in server.data_directory.glob("accounts/*/log/*.fragments")))
    account.verify()


def test_unread_log_output_frees_a_moved_copy_and_resumes(make_cluster):
    cluster = make_cluster(server_count=2, copies=1)
    account = create_files(cluster)
    account.execute(*["INSERT INTO shop.files VALUES (REPEAT('x', 100000))"] * 300)
    reader = cluster.spawn("log", "show", f"{account.name}/shop", "--json")
    assert json.loads(reader.stdout.readline())["position"] == 1
    account.move_to("s1")
    wait_until(lambda: not any(cluster.servers[0].data_directory.glob("accounts/*")), timeout=120)
    assert [json.loads(line)["position"] for line in reader.stdout] == list(range(2, 303))
    assert reader.wait() == 0


def test_unread_large_rows_delay_no_other_reader_at_a_low_memory_limit(make_cluster):
    cluster = make_cluster(server_count=1, settings={"limits.server_memory": "500MiB"})
    account = create_files(cluster)
    account.execute(*["INSERT INTO shop.files VALUES (REPEAT('x', 2000000))"] * 15)
    command = ["log", "show", f"{account.name}/shop", "--json"]
    readers = [cluster.spawn(*command) for _ in range(2)]
    for reader in readers:
        reader.stdout.readline()
    start_time = time.monotonic()
    expected_lines = cluster.run(*command).stdout.splitlines()[1:]
    assert time.monotonic() - start_time < 50
    for reader in readers:
        assert reader.stdout.read().splitlines() == expected_lines


def test_large_row_may_take_longer_than_the_write_timeout(make_cluster):
    cluster = make_cluster(server_count=1)
    account = create_files(cluster)
    account.execute("INSERT INTO shop.files VALUES (REPEAT(x'ff', 15000000))")
    connection = http.client.HTTPSConnection(
        "127.0.0.1", cluster.servers[0].get_port("admin.listen"),
        context=make_tls_context(cluster.directory / "certificates"))
    connection.request("POST", "/v1/log/read", json.dumps(
        {"account": account.name, "database_id": 1, "from": 3, "to": 3}))
    with connection.getresponse() as response:
        for _ in range(65):
            response.read(150_000)
            time.sleep(1)
        assert b"checksum" in response.read()[-100:]
    connection.close()


@pytest.mark.parametrize("command, row_mebibytes", [("verify {}", 4), ("log show {}/shop", 8)])
def test_simultaneous_commands_on_large_rows_fit_the_memory_limit(
    make_cluster, command, row_mebibytes
):
    cluster = make_cluster(server_count=1, settings={"limits.server_memory": "512MiB"})
    account = create_files(cluster)
    for _ in range(80 // row_mebibytes):
        account.execute(f"INSERT INTO shop.files VALUES (REPEAT(x'ff', {row_mebibytes << 20}))")
    cluster.servers[0].restart()
    arguments = command.format(account.name).split()
    with ThreadPoolExecutor(12) as executor:
        list(executor.map(lambda _: cluster.run(*arguments).returncode, range(12)))
    assert read_memory_status(cluster.servers[0], "VmHWM") < 512 << 20


def test_unread_large_rows_fit_the_memory_limit(make_cluster):
    cluster = make_cluster(server_count=1, settings={"limits.server_memory": "512MiB"})
    account = create_files(cluster)
    account.execute(*["INSERT INTO shop.files VALUES (REPEAT(x'ff', 15000000))"] * 3)
    readers = []
    for _ in range(12):
        readers.append(cluster.spawn("log", "show", f"{account.name}/shop", "--from", 3))
        readers[-1].stdout.read(1000)
    assert read_memory_status(cluster.servers[0], "VmHWM") < 512 << 20
    # The server has closed the first reader's connection, and the command resumes.
    assert readers[0].stdout.read() == readers[-1].stdout.read()
    assert readers[0].wait() == 0
