"""log show, verify, snapshot create and restore."""

import json
import shutil
import threading
from contextlib import closing
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any, Callable, ContextManager

import pymysql
import pytest

from harness import NO_ARCHIVE, Account, Cluster, query_rows, wait_until
from harness.background import run_in_background
from harness.reply_proxy import ReplyProxy

MakeCluster = Callable[..., Cluster]


def create_shop(account: Account) -> Account:
    account.execute(
        "CREATE DATABASE shop", "CREATE DATABASE ledger",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY, state TEXT, code BLOB, KEY (state(8)))",
        "CREATE TABLE ledger.entries (id INT PRIMARY KEY)",
    )
    return account


def insert_orders(account: Account, identifiers: range, state: str = "new") -> None:
    account.execute(
        *(f"INSERT INTO shop.orders VALUES ({number}, '{state}', NULL)" for number in identifiers)
    )


def list_orders(account: Account) -> list[int]:
    return [row[0] for row in account.execute("SELECT id FROM shop.orders ORDER BY id")]


def get_positions(result: Any) -> list[tuple[str, int, str]]:
    return [(entry["name"], entry["position"], entry["checksum"]) for entry in result["databases"]]


def invert_byte(path: Path) -> None:
    with open(path, "r+b") as file:
        file.seek(path.stat().st_size // 2)
        value = file.read(1)[0]
        file.seek(-1, 1)
        file.write(bytes([value ^ 0xFF]))


def write_continuously(account: Account) -> ContextManager[None]:
    def write_orders(stop_event: threading.Event) -> None:
        with account.connect() as connection:
            while not stop_event.is_set():
                query_rows(connection, "REPLACE INTO shop.orders VALUES (-1, RAND(), NULL)")

    return run_in_background(write_orders)


@pytest.fixture
def shop(account: Account) -> Account:
    return create_shop(account)


def test_log_lines(shop: Account) -> None:
    shop.execute(
        "INSERT INTO shop.orders VALUES (4, 'n\\ne\"w \x1b ü', x'00ff')",
        "BEGIN", "UPDATE shop.orders SET state = 'paid', code = NULL",
        "INSERT INTO ledger.entries VALUES (4)", "COMMIT",
        "BEGIN", "INSERT INTO shop.orders VALUES (5, 'rolled back', NULL)", "ROLLBACK",
        "ALTER TABLE shop.orders DROP COLUMN code", "DELETE FROM shop.orders",
    )
    log = shop.read_change_log("shop")
    assert [commit["position"] for commit in log] == [1, 2, 3, 4, 5, 6]
    assert [commit["position"] for commit in log if "ddl" in commit] == [1, 2, 5]
    new = {"id": "4", "state": 'n\ne"w \x1b ü', "code": "0x00ff"}
    paid = {"id": "4", "state": "paid", "code": None}
    assert [log[index]["changes"] for index in (2, 3, 5)] == [
        [{"table": "orders", "op": "insert", "before": None, "after": new}],
        [{"table": "orders", "op": "update", "before": new, "after": paid}],
        [{"table": "orders", "op": "delete", "before": {"id": "4", "state": "paid"},
          "after": None}],
    ]
    ledger_commit = shop.read_change_log("ledger")[-1]
    for key in ("transaction_id", "sequence", "time", "databases"):
        assert ledger_commit[key] == log[3][key]
    assert log[3]["databases"] == ["shop", "ledger"]
    assert ("shop", 6, log[-1]["checksum"]) in get_positions(shop.get_status())

    assert shop.read_change_log("shop", "--from", 3, "--to", 4) == log[2:4]
    assert shop.read_change_log("shop", "--from", 6, "--to", 100) == log[5:]
    assert shop.read_change_log("shop", "--from", 7) == []
    assert "\x1b" not in shop.cluster.run("log", "show", f"{shop.name}/shop").stdout


def test_log_identifies_floating_point_values(shop: Account) -> None:
    shop.execute("CREATE TABLE shop.readings (a FLOAT, b FLOAT, c FLOAT(9,1), d DOUBLE)",
                 "INSERT INTO shop.readings VALUES (16777215, 0.1, 1234567.5, 0.1e0 + 0.2e0)")
    line = shop.cluster.run("log", "show", f"{shop.name}/shop", "--json").stdout.splitlines()[-1]
    assert json.loads(line)["changes"][0]["after"] == {
        "a": "16777215", "b": "0.1", "c": "1234567.5", "d": "0.30000000000000004"}


def test_log_of_a_dropped_database(shop: Account) -> None:
    insert_orders(shop, range(2))
    shop.execute("ALTER TABLE shop.orders DROP COLUMN code", "UPDATE shop.orders SET state = 'x'")
    log = shop.read_change_log("shop")
    shop.execute("DROP DATABASE shop")
    shop.move_to("s1")
    *earlier, drop = shop.read_change_log("shop")
    assert earlier == log and len(log[-1]["changes"]) == 2
    assert (drop["ddl"], drop["databases"]) == ("DROP DATABASE shop", ["shop"])
    assert shop.read_change_log("shop", "--from", 6, "--to", 6) == log[-1:]

    restored = Account(shop.cluster, f"{shop.name}-r", shop.password)
    shop.cluster.run("restore", restored.name, "--from-account", shop.name,
                     "--to-sequence", drop["sequence"] - 1)
    assert list_orders(restored) == [0, 1]

    for statements in (["CREATE DATABASE shop"], ["DROP DATABASE shop"]):
        shop.execute(*statements)
        assert shop.read_change_log("shop")[0]["sequence"] > drop["sequence"]
    result = shop.cluster.run("log", "show", f"{shop.name}/other", check=False)
    assert result.returncode == 1 and "no such database" in result.stderr


def test_large_commit_is_one_line(shop: Account) -> None:
    rows = ",".join(f"({number}, REPEAT('x', 5000), NULL)" for number in range(4000))
    shop.execute(f"INSERT INTO shop.orders VALUES {rows}")
    (commit,) = shop.read_change_log("shop", "--from", 3)
    assert len(commit["changes"]) == 4000
    assert ("shop", 3, commit["checksum"]) in get_positions(shop.get_status())
    assert shop.verify()["match"]
    restored = shop.cluster.run_json("restore", f"{shop.name}-r", "--from-account", shop.name)
    assert get_positions(restored) == get_positions(shop.get_status())


def test_follow_continues_across_a_move_and_failovers(make_cluster: MakeCluster) -> None:
    cluster = make_cluster()
    shop = create_shop(cluster.create_account(server="s0"))
    follower = cluster.spawn("log", "show", f"{shop.name}/shop", "--from", 3, "--follow", "--json")

    def insert_and_expect(number: int) -> None:
        insert_orders(shop, range(number, number + 1))
        commit = json.loads(follower.stdout.readline())
        assert (commit["position"], commit["changes"][0]["after"]["id"]) == (number, str(number))

    insert_and_expect(3)
    shop.move_to("s1")
    insert_and_expect(4)
    for number, fault in ((5, "kill"), (6, "pause")):
        wait_until(lambda: not cluster.run_json("status")["degraded_accounts"])
        owner = cluster.get_server(shop.get_owner())
        getattr(owner, fault)()
        wait_until(lambda: shop.get_owner() != owner.name)
        insert_and_expect(number)
        owner.restart()
    shop.execute("DROP DATABASE shop")
    assert follower.wait() == 1 and "dropped" in follower.stderr.read()


def test_history_that_retention_has_removed(make_cluster: MakeCluster, tmp_path: Path) -> None:
    cluster = make_cluster(server_count=1, settings={
        "change_log.segment_size": "4KiB", "change_log.retention_size": "16KiB",
        "storage.checkpoint_interval": "100ms", **NO_ARCHIVE,
    })
    shop = create_shop(cluster.create_account())
    cluster.run("snapshot", "create", shop.name, "--output", tmp_path / "old")
    insert_orders(shop, range(200), "x" * 1000)
    wait_until(lambda: shop.get_status()["databases"][1]["oldest_position"] > 170)

    result = cluster.run("log", "show", f"{shop.name}/shop", "--from", 1, check=False)
    oldest = shop.read_change_log("shop")[0]["position"]
    assert result.returncode == 1 and "oldest" in result.stderr and oldest > 170
    (copy,) = shop.verify()["copies"]
    first_verified = copy["databases"][1]["first_verified_position"]
    assert copy["origin"] == "fresh_snapshot" and oldest <= first_verified <= 202
    assert copy["replayed_commits"] > 202 - first_verified
    assert " to 202" in cluster.run("verify", shop.name).stdout
    assert cluster.run("restore", "r", "--snapshot", tmp_path / "old", check=False).returncode == 1
    cluster.run("restore", "r", "--snapshot", tmp_path / "old", "--no-replay")

    # A dropped database's rows are decoded although the commit that created the table is gone.
    insert_orders(shop, range(200, 201))
    shop.execute("DROP DATABASE shop")
    insertion, _ = shop.read_change_log("shop", "--from", 203)
    assert insertion["changes"][0]["after"] == {"id": "200", "state": "new", "code": None}


def test_verify_after_retention_removes_the_verified_commit(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(start=False, server_count=2, settings={
        "change_log.segment_size": "4KiB", "storage.checkpoint_interval": "100ms", **NO_ARCHIVE,
    })
    owner, standby = cluster.servers
    owner.configure({"change_log.retention_size": "16KiB"})
    with closing(ReplyProxy(owner, "admin")) as owner_proxy, \
            closing(ReplyProxy(standby, "admin")) as standby_proxy:
        cluster.start()
        shop = create_shop(cluster.create_account(server=owner.name))
        wait_until(lambda: not cluster.run_json("status")["degraded_accounts"])
        insert_orders(shop, range(1))
        verified_position = shop.get_status()["databases"][1]["position"]
        wait_until(
            lambda: shop.verify()["copies"][1]["databases"][1]["position"] == verified_position)
        connection_index = len(standby_proxy.connection_threads)
        commit_removed = threading.Event()

        def remove_verified_commit() -> None:
            wait_until(lambda: len(standby_proxy.connection_threads) > connection_index)
            standby_proxy.connection_threads[connection_index].join()
            insert_orders(shop, range(1, 11), "x" * 5000)
            wait_until(lambda: (
                shop.get_status()["databases"][1]["oldest_position"] > verified_position + 1))
            commit_removed.set()

        # The owner gets its request once it has removed the commit that the standby verified.
        owner_proxy.request_callbacks.append(remove_verified_commit)
        owner_copy, standby_copy = shop.verify()["copies"]
        assert commit_removed.is_set()
        # A retry of the whole verification would report a later position for the standby.
        assert standby_copy["databases"][1]["position"] == verified_position
        assert owner_copy["databases"][1]["first_verified_position"] > verified_position + 1
        assert owner_copy["result"] == standby_copy["result"] == "match"


def test_verify_under_load(shop: Account, tmp_path: Path) -> None:
    path = tmp_path / "snapshot"
    with write_continuously(shop):
        shop.cluster.run("snapshot", "create", shop.name, "--output", path)
        for arguments, origin in (([], "empty"), (["--snapshot", path], "snapshot")) * 3:
            report = shop.cluster.run_json("verify", shop.name, *arguments)
            assert [(copy["origin"], copy["result"]) for copy in report["copies"]] == [
                (origin, "match")
            ] * 2
    other = shop.cluster.create_account()
    result = shop.cluster.run("verify", other.name, "--snapshot", path, check=False)
    assert result.returncode == 1 and "another account" in result.stderr


@pytest.mark.parametrize("server, pattern", [
    ("s0", "engine/*.sst"), ("s0", "log/1-*.log"), ("s1", "engine/*.sst"), ("s1", "log/1-*.log"),
])
def test_damaged_file_is_found_and_repaired(make_cluster: MakeCluster, server: str,
                                            pattern: str) -> None:
    cluster = make_cluster(server_count=2)
    shop = create_shop(cluster.create_account(server="s0"))
    shop.execute(*(
        f"INSERT INTO shop.orders VALUES ({number}, 'new', SHA2({number}, 512))"
        for number in range(500)
    ))
    cluster.stop()
    cluster.start()
    wait_until(lambda: not cluster.run_json("status")["degraded_accounts"])
    assert shop.verify()["match"]
    paths = cluster.get_server(server).data_directory.glob(f"accounts/*/{pattern}")
    invert_byte(max(paths, key=lambda path: path.stat().st_size))
    result = cluster.run("verify", shop.name, "--json", check=False)
    assert result.returncode == 1
    copies = json.loads(result.stdout)["copies"]
    assert [copy["server"] for copy in copies if copy["result"] == "mismatch"] == [server]

    # The damaged copy is rebuilt from the other, with the whole history.
    def is_repaired() -> bool:
        report = json.loads(cluster.run("verify", shop.name, "--json", check=False).stdout or "{}")
        return [(copy["result"], copy.get("origin")) for copy in report.get("copies", [])] == [
            ("match", "empty")
        ] * 2

    wait_until(is_repaired)
    assert len(shop.read_change_log("shop")) == 502


def test_damaged_log_moves_with_the_only_copy_until_discarded(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=2, copies=1, settings=NO_ARCHIVE)
    shop = create_shop(cluster.create_account(server="s0"))
    insert_orders(shop, range(50))
    cluster.stop()
    (path,) = cluster.get_server("s0").data_directory.glob("accounts/*/log/1-*.log")
    invert_byte(path)
    cluster.start()
    insert_orders(shop, range(50, 51))
    shop.move_to("s1")

    assert cluster.run("log", "discard", shop.name, check=False).returncode == 1
    assert cluster.run("verify", shop.name, check=False).returncode == 1
    result = cluster.run_json("log", "discard", shop.name, "--accept-history-loss")
    assert result == {"retained_bytes": 0}
    shop.move_to("s0")
    insert_orders(shop, range(51, 52))
    assert list_orders(shop) == list(range(52))
    assert [commit["position"] for commit in shop.read_change_log("shop")] == [54]
    assert shop.verify()["match"]


def test_verify_fails_on_well_formed_data_of_another_history(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(server_count=1)
    accounts = [create_shop(cluster.create_account()) for _ in range(2)]
    for account in accounts:
        insert_orders(account, range(3), account.name)
    cluster.stop()
    first, second = cluster.servers[0].data_directory.glob("accounts/*/engine")
    shutil.move(first, cluster.directory / "engine")
    shutil.move(second, first)
    shutil.move(cluster.directory / "engine", second)
    cluster.start()
    for account in accounts:
        assert cluster.run("verify", account.name, check=False).returncode == 1


def test_restore_to_a_sequence_or_a_time(shop: Account, tmp_path: Path) -> None:
    cluster, path = shop.cluster, tmp_path / "snapshot"
    insert_orders(shop, range(3))
    snapshot = cluster.run_json("snapshot", "create", shop.name, "--output", path)
    assert get_positions(snapshot) == get_positions(shop.get_status())
    insert_orders(shop, range(3, 8))
    shop.execute("DROP TABLE shop.orders")
    shop.move_to("s1")
    original = get_positions(shop.get_status())
    commit = shop.read_change_log("shop")[-3]

    for index, (arguments, order_count) in enumerate([
        (["--snapshot", path, "--to-sequence", commit["sequence"]], 7),
        (["--snapshot", path, "--to-time", commit["time"]], 7),
        (["--from-account", shop.name, "--to-time", commit["time"]], 7),
        (["--snapshot", path, "--to-sequence", snapshot["sequence"]], 3),
        (["--snapshot", path, "--no-replay"], 3),
    ]):
        restored = Account(cluster, f"{shop.name}-{index}", shop.password)
        cluster.run("restore", restored.name, *arguments)
        assert list_orders(restored) == list(range(order_count))
        if order_count == 7:
            expected = ("shop", commit["position"], commit["checksum"])
            assert expected in get_positions(restored.get_status())
        insert_orders(restored, range(100, 101))
        assert len(restored.verify()["copies"]) == 2

    assert get_positions(cluster.run_json("restore", f"{shop.name}-end", "--snapshot", path)) \
        == get_positions(shop.get_status()) == original
    for arguments in (
        ["--to-sequence", snapshot["sequence"] - 1], ["--to-sequence", 10**6],
        ["--to-time", "2001-01-01T00:00:00Z"], ["--to-time", "14:02"],
    ):
        result = cluster.run("restore", "refused", "--snapshot", path, *arguments, check=False)
        assert result.returncode == 1 and str(arguments[1])[:10] in result.stderr
    assert "refused" not in cluster.run("account", "list").stdout


def test_restore_of_a_dropped_account(shop: Account, tmp_path: Path) -> None:
    cluster, path = shop.cluster, tmp_path / "snapshot"
    insert_orders(shop, range(3))
    cluster.run("snapshot", "create", shop.name, "--output", path)
    assert path.stat().st_mode & 0o077 == 0
    assert cluster.run("snapshot", "create", shop.name, "--output", path, check=False).returncode
    cluster.run("account", "drop", shop.name)
    cluster.run("restore", shop.name, "--snapshot", path, "--password", "new")
    assert list_orders(Account(cluster, shop.name, "new")) == [0, 1, 2]


def test_damaged_snapshot_is_refused(shop: Account, tmp_path: Path) -> None:
    path = tmp_path / "snapshot"
    shop.cluster.run("snapshot", "create", shop.name, "--output", path)
    (tmp_path / "truncated").write_bytes(path.read_bytes()[:-1])
    (tmp_path / "dump").write_text("-- MariaDB dump\n")
    invert_byte(path)
    for name in ("snapshot", "truncated", "dump"):
        for command in (["restore", "refused"], ["verify", shop.name]):
            result = shop.cluster.run(*command, "--snapshot", tmp_path / name, check=False)
            assert result.returncode == 1 and "invalid snapshot file" in result.stderr


def test_snapshot_of_an_unknown_version_is_refused(shop: Account, tmp_path: Path) -> None:
    (tmp_path / "newer").write_text("tenantdb snapshot 99\n{}\n")
    result = shop.cluster.run("restore", "refused", "--snapshot", tmp_path / "newer", check=False)
    assert result.returncode == 1 and "version=99" in result.stderr


def format_now(offset: timedelta = timedelta()) -> str:
    return (datetime.now(timezone.utc) + offset).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


class Login(Account):
    """A further login of an account. Any server routes it to that account's owner."""

    def get_owner(self) -> str:
        return "s0"


def assert_login_is_refused(login: Account) -> None:
    with pytest.raises(pymysql.OperationalError, match="1045"):
        login.execute("SELECT 1")


def create_login_with_view(shop: Account, suffix: str) -> Account:
    login = Login(shop.cluster, f"{shop.name}_{suffix}", "first")
    shop.execute(f"CREATE USER '{login.name}' IDENTIFIED BY 'first'",
                 f"GRANT ALL ON shop.* TO '{login.name}'")
    login.execute(f"CREATE VIEW shop.{suffix} AS SELECT id FROM shop.orders")
    return login


def test_restore_refuses_a_future_time(shop: Account) -> None:
    insert_orders(shop, range(2))
    arguments = ["restore", f"{shop.name}-r", "--from-account", shop.name, "--to-time"]
    result = shop.cluster.run(*arguments, format_now(timedelta(minutes=30)), check=False)
    assert result.returncode == 1 and "the history ends now" in result.stderr
    restored = shop.cluster.run_json(*arguments, format_now())
    assert get_positions(restored) == get_positions(shop.get_status())


def test_restore_returns_free_logins_and_keeps_views(shop: Account) -> None:
    cluster = shop.cluster
    insert_orders(shop, range(2))
    web = create_login_with_view(shop, "web")
    copy = Account(cluster, f"{shop.name}-r", shop.password)
    result = cluster.run_json("restore", copy.name, "--from-account", shop.name)
    assert result["logins"] == [{"name": web.name, "state": "name_in_use"}]
    insert_orders(shop, range(2, 3))
    assert len(copy.execute("SELECT * FROM shop.web")) == 2
    assert len(web.execute("SELECT * FROM shop.web")) == 3

    cluster.run("account", "drop", shop.name)
    result = cluster.run_json("restore", shop.name, "--from-account", copy.name)
    assert result["logins"] == [{"name": web.name, "state": "restored"}]
    assert len(web.execute("SELECT * FROM shop.web")) == 2
    with pytest.raises(pymysql.OperationalError, match="1142"):
        web.execute("SELECT * FROM ledger.entries")


@pytest.mark.parametrize("replays", [True, False])
def test_restore_brings_back_no_changed_password(shop: Account, tmp_path: Path,
                                                 replays: bool) -> None:
    cluster, path = shop.cluster, tmp_path / "snapshot"
    web = create_login_with_view(shop, "web")
    sequence = cluster.run_json("snapshot", "create", shop.name, "--output", path)["sequence"]
    shop.execute(f"ALTER USER '{web.name}' IDENTIFIED BY 'second'", f"DROP USER '{web.name}'",
                 "SET PASSWORD = PASSWORD('changed')")
    name = f"{shop.name}-r"
    cluster.run("restore", name, "--snapshot", path,
                *(["--to-sequence", sequence] if replays else ["--no-replay"]))
    assert_login_is_refused(Account(cluster, name, shop.password))
    assert_login_is_refused(web)
    for login in (Account(cluster, name, "changed"), Login(cluster, web.name, "second")):
        assert list_orders(login) == []


def test_restored_login_with_an_unknown_last_password_needs_a_new_one(
    make_cluster: MakeCluster, tmp_path: Path
) -> None:
    cluster, path = make_cluster(settings=NO_ARCHIVE), tmp_path / "snapshot"
    shop = create_shop(cluster.create_account())
    web = create_login_with_view(shop, "web")
    cluster.run("snapshot", "create", shop.name, "--output", path)
    shop.execute(f"DROP USER '{web.name}'")
    wait_until(lambda: not cluster.run_json(
        "log", "discard", shop.name, "--accept-history-loss"
    )["retained_bytes"])
    copy = Account(cluster, f"{shop.name}-r", shop.password)
    result = cluster.run_json("restore", copy.name, "--snapshot", path, "--no-replay")
    assert result["logins"] == [{"name": web.name, "state": "needs_password"}]
    assert_login_is_refused(web)
    copy.execute(f"ALTER USER '{web.name}' IDENTIFIED BY '{web.password}'")
    assert list_orders(web) == []


def test_second_restore_continues_through_the_first(shop: Account, tmp_path: Path) -> None:
    cluster, path = shop.cluster, tmp_path / "snapshot"
    insert_orders(shop, range(1))
    cluster.run("snapshot", "create", shop.name, "--output", path)
    insert_orders(shop, range(1, 2))
    lost_time = format_now()
    cluster.run("account", "drop", shop.name)
    cluster.run("restore", shop.name, "--snapshot", path)
    insert_orders(shop, range(2, 3))

    second = Account(cluster, f"{shop.name}-r", shop.password)
    result = cluster.run("restore", second.name, "--snapshot", path, "--to-time", lost_time,
                         check=False)
    assert result.returncode == 1 and "lacks the history" in result.stderr
    assert cluster.run("restore", second.name, "--snapshot", path).stderr == ""
    assert list_orders(second) == [0, 2]
    cluster.run("verify", shop.name, "--snapshot", path)

    # An unrelated account of the same name supplies neither commits nor passwords.
    cluster.run("account", "drop", shop.name)
    cluster.run("account", "create", shop.name, "--password", "unrelated")
    insert_orders(create_shop(Account(cluster, shop.name, "unrelated")), range(5, 10))
    third = Account(cluster, f"{shop.name}-s", shop.password)
    assert "no change log" in cluster.run("restore", third.name, "--snapshot", path).stderr
    assert list_orders(third) == [0]


@pytest.mark.parametrize("arguments", [[], ["--from", 90, "--to", 102, "--follow"]])
def test_log_show_reads_past_damage_on_the_other_copy(make_cluster: MakeCluster,
                                                      arguments: list[Any]) -> None:
    cluster = make_cluster(server_count=2)
    shop = create_shop(cluster.create_account(server="s0"))
    insert_orders(shop, range(100))
    expected = shop.read_change_log("shop", *arguments)
    cluster.stop()
    cluster.start()
    wait_until(lambda: not cluster.run_json("status")["degraded_accounts"])
    (path,) = cluster.get_server(shop.get_owner()).data_directory.glob("accounts/*/log/1-*.log")
    invert_byte(path)
    assert shop.read_change_log("shop", *arguments) == expected


def test_failed_schema_change_logs_neither_its_statement_nor_rows(shop: Account) -> None:
    rows = ",".join(f"({number}, 'new', SPACE(5000))" for number in range(10, 2000))
    shop.execute(f"INSERT INTO shop.orders VALUES {rows}")
    definition = shop.execute("SHOW CREATE TABLE shop.orders")
    position = shop.read_change_log("shop")[-1]["position"]
    with pytest.raises(pymysql.IntegrityError):
        shop.execute("CREATE UNIQUE INDEX once ON shop.orders (state(8))")
    steps = shop.read_change_log("shop", "--from", position + 1)
    assert steps and all(not step["changes"] and "ddl" not in step for step in steps)
    for step in steps:
        restored = Account(shop.cluster, f"{shop.name}-{step['position']}", shop.password)
        shop.cluster.run("restore", restored.name, "--from-account", shop.name,
                         "--to-sequence", step["sequence"])
        assert restored.execute("SHOW CREATE TABLE shop.orders") == definition
        insert_orders(restored, range(3, 4))
