"""What a start removes from the data directory."""

from harness import wait_until

GENERATED_PATHS = [
    "accounts/0123456789abcdef-0123456789abcdef", "shared/0000ffff-00000001.parts",
    "spool/0123456789abcdef-12", "spool/0123456789abcdef.staging", "spool/spill-0123456789abcdef",
    "uploads/0123456789abcdef",
]


def restart_and_wait_for_removal(server):
    paths = [server.data_directory / path for path in GENERATED_PATHS]
    server.terminate()
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        path.write_text("unused")
    server.start()
    wait_until(lambda: not any(path.exists() for path in paths))


def test_start_keeps_the_files_of_an_operator(make_cluster):
    server = make_cluster(server_count=1, copies=1).servers[0]
    paths = [server.data_directory / name / "object" for name in [
        "accounts/0123456789abcdef", "shared/archive", *(f"{path}.bak" for path in GENERATED_PATHS),
    ]]
    for path in paths:
        path.parent.mkdir(parents=True)
        path.write_text("kept")
    restart_and_wait_for_removal(server)
    server.terminate()
    assert [path.read_text() for path in paths] == ["kept"] * len(paths)


def test_wal_in_the_shared_directory_survives_a_start(make_cluster):
    cluster = make_cluster(server_count=1, copies=1)
    server = cluster.servers[0]
    account = cluster.create_account()
    account.execute("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    server.configure({"storage.wal_directory": str(server.data_directory / "shared")})
    for row_id in range(2):
        restart_and_wait_for_removal(server)
        account.execute(f"INSERT INTO d.t VALUES ({row_id})")
    server.kill()
    server.start()
    assert account.execute("SELECT id FROM d.t") == [(0,), (1,)]
