"""`restore --table`, `clone`, and an in-place restore beside writes."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import CommandError, query_rows, wait_until


def read_rows(account, statement):
    with account.connect() as connection:
        return query_rows(connection, statement)


def get_last_commit(account):
    return account.read_change_log("shop")[-1]


def restore_table(account, table, commit):
    account.cluster.run("restore", account.name, "--in-place", "--database", "shop",
                        "--table", table, "--to-time", commit["time"])


@pytest.fixture
def shop(cluster):
    account = cluster.create_account()
    account.execute(
        "CREATE DATABASE shop", "USE shop",
        "CREATE TABLE posts (id INT PRIMARY KEY AUTO_INCREMENT, title VARCHAR(20), KEY (title))",
        "CREATE TABLE visits (id INT PRIMARY KEY AUTO_INCREMENT)",
        "CREATE TABLE users (id INT PRIMARY KEY)",
        "CREATE TABLE orders (user_id INT, FOREIGN KEY (user_id) REFERENCES users (id))",
        "CREATE VIEW titles AS SELECT shop.posts.title FROM shop.posts",
        "CREATE TRIGGER count_post AFTER INSERT ON posts FOR EACH ROW INSERT INTO visits VALUES ()",
        "CREATE FUNCTION count_posts() RETURNS INT RETURN (SELECT COUNT(*) FROM posts)",
        "INSERT INTO posts (title) VALUES ('first')", "INSERT INTO users VALUES (1)")
    return account


@pytest.mark.parametrize("mistake", [
    "UPDATE posts SET title = 'lost'", "TRUNCATE posts", "DROP TABLE posts",
    "ALTER TABLE posts DROP title"])
def test_table_goes_back_alone(shop, mistake):
    commit = get_last_commit(shop)
    shop.execute("USE shop", "DROP VIEW titles", mistake, "INSERT INTO visits VALUES ()",
                 "DROP FUNCTION count_posts", "CREATE TABLE later (id INT)")
    restore_table(shop, "posts", commit)
    assert read_rows(shop, "SELECT * FROM shop.posts WHERE title = 'first'") == [(1, "first")]
    assert read_rows(shop, "SHOW TABLES FROM shop") == [
        (name,) for name in ["later", "orders", "posts", "users", "visits"]]
    assert read_rows(shop, "SHOW FUNCTION STATUS") == []
    shop.execute("INSERT INTO shop.posts (title) VALUES ('second')")
    assert read_rows(shop, "SELECT COUNT(*) FROM shop.visits") == [(3,)]
    shop.verify()


def test_table_is_refused_if_it_cannot_go_back_alone(shop):
    commit = get_last_commit(shop)
    shop.execute("USE shop", "DROP TRIGGER count_post",
                 "CREATE TRIGGER count_post AFTER INSERT ON users FOR EACH ROW SET @seen = 1")
    last_commit = get_last_commit(shop)
    for table, message in [("users", "foreign key"), ("orders", "foreign key"),
                           ("posts", "trigger=count_post"), ("missing", "no such table")]:
        with pytest.raises(CommandError, match=message):
            restore_table(shop, table, commit)
    assert get_last_commit(shop) == last_commit


def test_clone_is_independent_of_its_original(shop):
    commit = get_last_commit(shop)
    shop.execute("INSERT INTO shop.posts (title) VALUES ('second')")
    shop.cluster.run("clone", f"{shop.name}/shop", f"{shop.name}/staging")
    shop.execute("TRUNCATE shop.posts")
    shop.cluster.run("clone", f"{shop.name}/shop", f"{shop.name}/old", "--to-time", commit["time"])

    shop.execute("INSERT INTO staging.posts (title) VALUES ('draft')",
                 "INSERT INTO staging.orders VALUES (1)", "DELETE FROM shop.users")
    assert read_rows(shop, "SELECT * FROM staging.posts ORDER BY id") == [
        (1, "first"), (2, "second"), (3, "draft")]
    assert read_rows(shop, "SELECT * FROM old.titles") == [("first",)]
    assert read_rows(shop, "SELECT staging.count_posts(), shop.count_posts()") == [(3, 0)]
    assert read_rows(shop, "SELECT COUNT(*) FROM staging.visits UNION ALL "
                           "SELECT COUNT(*) FROM shop.visits") == [(3,), (2,)]
    with pytest.raises(Exception, match="1451"):
        shop.execute("DELETE FROM staging.users")
    assert shop.read_change_log("staging")[0]["ddl"].startswith("CLONE `shop` AT SEQUENCE")
    shop.verify()


def test_refused_clone_creates_nothing(shop):
    shop.execute("CREATE DATABASE child",
                 "CREATE TABLE child.t (id INT, FOREIGN KEY (id) REFERENCES shop.users (id))",
                 "CREATE TABLE shop.files AS SELECT REPEAT('x', 600000) AS contents")
    shop.cluster.run("account", "limits", shop.name, "--storage", "1MiB")
    for source, target, message in [
            ("shop", f"{shop.name}/child", "the database exists"),
            ("shop", f"{shop.name}/information_schema", "the database exists"),
            ("missing", f"{shop.name}/copy", "no such database"),
            ("child", f"{shop.name}/copy", "foreign key"),
            ("shop", f"{shop.name}/", "Incorrect database name"),
            ("shop", "other/copy", "of one account"),
            ("shop", f"{shop.name}/copy", "quota is exceeded")]:
        with pytest.raises(CommandError, match=message):
            shop.cluster.run("clone", f"{shop.name}/{source}", target)
    assert ("copy",) not in read_rows(shop, "SHOW DATABASES")


@pytest.mark.parametrize("program", [
    "TRIGGER p AFTER DELETE ON posts FOR EACH ROW INSERT INTO shop.visits VALUES ()",
    "PROCEDURE p() DELETE FROM `shop` . posts",
    "PROCEDURE p() SELECT 100/shop.draw_number()",
    "PROCEDURE p() DELETE FROM /* all */shop/* of them */.posts",
    "PROCEDURE p() EXECUTE IMMEDIATE 'SELECT 100/shop.draw_number()'",
    "PROCEDURE p() EXECUTE IMMEDIATE 'DELETE FROM\\nshop.posts'",
    "PROCEDURE p(id TEXT) EXECUTE IMMEDIATE CONCAT('DELETE FROM `posts', id, '`, shop.posts')",
    "EVENT p ON SCHEDULE EVERY 1 DAY DO CALL shop.missing()"])
def test_clone_is_refused_if_a_program_names_the_original(shop, program):
    shop.execute("USE shop", f"CREATE {program}")
    with pytest.raises(CommandError, match="program=p has names with the qualifier `shop`"):
        shop.cluster.run("clone", f"{shop.name}/shop", f"{shop.name}/staging")


def test_clone_is_refused_for_a_qualifier_in_another_character_set(shop):
    shop.execute("CREATE DATABASE `café`", "USE `café`", "SET NAMES latin1",
                 "CREATE PROCEDURE p() DELETE FROM café.posts".encode("latin1"))
    with pytest.raises(CommandError, match="program=p has names with the qualifier"):
        shop.cluster.run("clone", f"{shop.name}/café", f"{shop.name}/staging")


def test_clone_accepts_the_name_of_its_original_in_urls_and_comments(shop):
    shop.execute("USE shop", "CREATE PROCEDURE p() SELECT /* Not shop.posts. */ my_shop.id, "
                             "'https://shop.example.com/shop.html' FROM posts AS my_shop")
    shop.cluster.run("clone", f"{shop.name}/shop", f"{shop.name}/staging")


def test_events_of_a_clone_run_only_once_they_are_enabled(shop):
    shop.execute("USE shop", "CREATE EVENT e ON SCHEDULE EVERY 1 SECOND "
                             "DO INSERT INTO posts (title) VALUES ('me@shop.com')")
    shop.cluster.run("clone", f"{shop.name}/shop", f"{shop.name}/staging")
    assert read_rows(shop, "SELECT event_schema, status FROM information_schema.events "
                           "ORDER BY 1") == [("shop", "ENABLED"), ("staging", "DISABLED")]
    shop.execute("DELETE FROM staging.posts", "ALTER EVENT staging.e ENABLE")
    wait_until(lambda: read_rows(shop, "SELECT * FROM staging.posts"))
    shop.execute("DROP EVENT shop.e", "DROP EVENT staging.e")


def test_restore_undoes_the_writes_that_run_beside_its_comparison(shop):
    shop.execute("USE shop", "CREATE TABLE counts (id INT PRIMARY KEY, n INT, KEY (n))",
                 "INSERT INTO counts VALUES (0, 0)",
                 *(f"INSERT INTO counts SELECT id + {1 << bit}, 0 FROM counts"
                   for bit in range(16)))
    sequence = get_last_commit(shop)["sequence"]
    stopped = threading.Event()

    def update_rows():
        with shop.connect() as connection:
            for row_id in range(1 << 16):
                connection.query(f"UPDATE shop.counts SET n = 1 WHERE id = {row_id}")
                if stopped.is_set():
                    break

    with ThreadPoolExecutor() as pool:
        writer = pool.submit(update_rows)
        result = shop.cluster.run_json("restore", shop.name, "--in-place",
                                       "--to-sequence", sequence)
        stopped.set()
        writer.result()
    later_commits = [commit for commit in shop.read_change_log("shop", "--from", 25)
                     if commit["sequence"] > result["undo_sequence"] and "ddl" not in commit]
    assert read_rows(shop, "SELECT COUNT(*) FROM shop.counts WHERE n = 1") == [
        (len(later_commits),)]
    shop.verify()
