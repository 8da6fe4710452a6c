"""Logins, views and stored programs arrive, and --check names whatever cannot."""

from contextlib import closing

import pymysql
import pytest

from harness import MariaDb, query_rows, wait_until
from harness.hosted_account import (
    BINLOG_OPTIONS, DDL_PRIVILEGES, HostedAccount, read_import_result, start_import_command,
)
from harness.sql import get_error_number, open_connection
from imports.contents import assert_same_contents, override_globals

DOCUMENTED_PRIVILEGES = (
    "SELECT, SHOW VIEW, TRIGGER, EVENT, LOCK TABLES, PROCESS, CREATE USER, REPLICATION SLAVE, "
    "BINLOG MONITOR, CONNECTION ADMIN, SET USER, SUPER")


def test_logins_grants_and_definers(customer, cluster):
    name, (first, second) = customer.name, customer.databases
    port = cluster.servers[0].sql_port
    customer.execute_as_administrator(
        f"GRANT ALL ON {first}.* TO {name}@localhost IDENTIFIED BY 'main'",
        f"GRANT SELECT ON {second}.* TO {name}_reader@'127.0.0.%' IDENTIFIED BY 'old' "
        "WITH MAX_USER_CONNECTIONS 5",
        f"CREATE USER {name}_locked, {name}_dropped ACCOUNT LOCK",
        f"GRANT SELECT ON {first}.* TO {name}_locked, {name}_dropped",
        "CREATE TABLE t SELECT 'é' AS s", "CREATE VIEW z AS SELECT s FROM t WHERE s = 'é'",
        f"CREATE DEFINER = {customer.login} VIEW {second}.report AS SELECT * FROM z",
        "CREATE VIEW a AS SELECT * FROM z", "CREATE TABLE gone (n INT)",
        "CREATE VIEW broken AS SELECT * FROM gone", "DROP TABLE gone")
    assert customer.run_import(cluster, "--no-switch")["state"] == "prepared"
    assert cluster.run_json("account", "show", name)["state"] == "importing"
    with pytest.raises(pymysql.Error, match="4151"):
        customer.connect(port)
    with pytest.raises(pymysql.Error, match="1045"):
        open_connection(port, name, "main")

    customer.execute_as_administrator(
        f"ALTER USER {name}_reader@'127.0.0.%' IDENTIFIED BY 'new'", f"DROP USER {name}_dropped")
    warnings = "\n".join(customer.run_import(cluster)["warnings"])
    for text in ["becomes the main login", "resource limits", "`broken` is invalid", "`oracle`@"]:
        assert text in warnings
    with open_connection(port, f"{name}_reader", "new", second) as connection:
        assert query_rows(connection, "SELECT * FROM report") == [("é",)]
        assert get_error_number(connection, f"SELECT * FROM {first}.t") == 1142
        assert get_error_number(connection, "CREATE TABLE u (n INT)") == 1142
    with open_connection(port, name, "main") as connection:
        assert get_error_number(connection, f"SHOW GRANTS FOR {name}_dropped") == 1141
    with pytest.raises(pymysql.Error, match="4151"):
        open_connection(port, f"{name}_locked", "")
    customer.execute_as_administrator("DROP VIEW broken")
    assert_same_contents(customer, cluster)


@pytest.mark.parametrize("step", ["` WRITE", "ACCOUNT LOCK"])
def test_password_changed_just_before_the_switch(customer, cluster, proxy, step):
    customer.execute("CREATE TABLE t (n INT)")
    proxy.intercept_statement(step, lambda: customer.execute("SET PASSWORD = PASSWORD('new')"))
    customer.run_import(cluster, port=proxy.port)
    open_connection(cluster.servers[0].sql_port, customer.login, "new").close()


def test_programs_keep_the_collation_of_their_creation(customer, cluster):
    query = "SELECT is_code('abc'), get_charset('a'), @@collation_database"
    expected = customer.execute(
        "ALTER DATABASE COLLATE utf8mb3_bin",
        "CREATE FUNCTION is_code(s VARCHAR(9)) RETURNS INT DETERMINISTIC RETURN s = 'ABC'",
        "ALTER DATABASE COLLATE latin1_german1_ci",
        "CREATE FUNCTION get_charset(s TEXT) RETURNS TEXT DETERMINISTIC RETURN CHARSET(s)",
        "ALTER DATABASE COLLATE utf8mb4_general_ci", query)
    customer.run_import(cluster)
    assert customer.execute(query, port=cluster.servers[0].sql_port) == expected


def test_existing_account_must_be_empty(customer, cluster):
    account = cluster.create_account(customer.name)
    account.execute("CREATE DATABASE precious")
    assert "new or empty account" in read_import_result(customer.start_import(cluster), 1)
    account.execute("DROP DATABASE precious")
    customer.run_import(cluster)
    assert set(account.execute("SHOW DATABASES")) > set(zip(customer.databases))


def test_documented_privileges_suffice(customer, cluster, source):
    user = f"importer_{customer.name}"
    arguments = ["--cluster", cluster.directory, customer.name, "--databases", *customer.databases]
    customer.execute(
        "CREATE TABLE t SELECT 1", "CREATE TABLE u ENGINE=MEMORY SELECT 1",
        "CREATE FUNCTION twice(n INT) RETURNS INT DETERMINISTIC RETURN 2 * n",
        "CREATE VIEW v AS SELECT twice(`1`) AS n FROM t", "CREATE VIEW w AS SELECT * FROM v",
        "CREATE EVENT e ON SCHEDULE EVERY 1 DAY DO DO 1")
    customer.execute_as_administrator(f"CREATE USER {user} IDENTIFIED BY '{source.password}'")
    message = read_import_result(start_import_command(source, *arguments, user=user), 1)
    assert f"GRANT {DOCUMENTED_PRIVILEGES} ON *.*" in message
    customer.execute_as_administrator(f"GRANT {DOCUMENTED_PRIVILEGES} ON *.* TO {user}")
    with customer.connect(), override_globals(source, log_bin_trust_function_creators=0):
        for _ in range(2):  # The repetition checks the seal.
            read_import_result(start_import_command(source, *arguments, user=user))
    assert_same_contents(customer, cluster)


@pytest.mark.parametrize("setting", [{"binlog_format": "MIXED"}, {"binlog_row_image": "NOBLOB"}])
def test_blocked_import_creates_no_account(customer, cluster, source, setting):
    with override_globals(source, **setting):
        message = read_import_result(customer.start_import(cluster), 1)
    assert f"SET GLOBAL {next(iter(setting))}" in message
    assert cluster.run("account", "show", customer.name, check=False).returncode == 1


def test_init_connect_is_a_blocker(customer, cluster, source):
    with override_globals(source, init_connect="SET NAMES utf8mb4"):
        assert "init_connect" in read_import_result(customer.start_import(cluster), 1)
    assert cluster.run("account", "show", customer.name, check=False).returncode == 1


@pytest.mark.parametrize("suffix", ["@old7", "_ä表"], ids=["at_sign", "non_ascii"])
def test_source_login_with_special_characters(customer, source, suffix):
    login = f"importer_{customer.name}{suffix}"
    customer.execute_as_administrator(
        f"GRANT {DOCUMENTED_PRIVILEGES} ON *.* TO '{login}' IDENTIFIED BY '{source.password}'")
    read_import_result(start_import_command(
        source, "--check", customer.name, "--databases", *customer.databases, user=login))


@pytest.mark.parametrize("charset", ["latin1", "utf8mb3", "utf8mb4"])
def test_ignored_handshake_charset_is_a_blocker(cluster, tmp_path, charset):
    options = [*BINLOG_OPTIONS, "--skip-character-set-client-handshake",
               f"--character-set-server={charset}", f"--collation-server={charset}_bin"]
    with closing(MariaDb(tmp_path, *options)) as source:
        message = read_import_result(HostedAccount(source).start_import(cluster), 1)
    assert "--skip-character-set-client-handshake" in message


def test_program_created_during_the_import_is_checked(customer, cluster, proxy):
    customer.execute("CREATE TABLE t SELECT 1 AS n")
    proxy.intercept_statement(
        "` WRITE", lambda: customer.execute("CREATE PROCEDURE p() SELECT * FROM seq_1_to_2"))
    assert "seq_1_to_2" in read_import_result(customer.start_import(cluster, port=proxy.port), 1)
    assert customer.execute("CALL p()") == [(1,), (2,)]


def test_logins_without_access_at_the_source_get_none(customer, cluster, source):
    name, port = customer.name, cluster.servers[0].sql_port
    customer.execute_as_administrator(
        "CREATE TABLE t SELECT 1 AS n", f"CREATE USER {name}_barred WITH MAX_USER_CONNECTIONS -1",
        f"CREATE USER {name}_recent", "SET timestamp = UNIX_TIMESTAMP() - 40 * 86400",
        f"CREATE USER {name}_own PASSWORD EXPIRE INTERVAL 30 DAY", f"CREATE USER {name}_default",
        f"CREATE USER {name}_never PASSWORD EXPIRE NEVER",
        *(f"GRANT SELECT ON {customer.databases[0]}.* TO {name}_{suffix}"
          for suffix in ["barred", "recent", "own", "default", "never"]))
    with override_globals(source, default_password_lifetime=35):
        customer.run_import(cluster)

    def read_table(suffix):
        with open_connection(port, f"{name}_{suffix}", "") as connection:
            return query_rows(connection, f"SELECT * FROM {customer.databases[0]}.t")

    assert read_table("recent") == read_table("never") == [(1,)]
    for suffix, error in [("barred", "4151"), ("own", "1820|1862"), ("default", "1820|1862")]:
        with pytest.raises(pymysql.Error, match=error):
            read_table(suffix)


@pytest.mark.parametrize("setting", [{"autocommit": 0}, {"sql_mode": "NO_BACKSLASH_ESCAPES"}])
def test_default_that_the_greeting_cannot_announce_is_a_blocker(customer, cluster, source, setting):
    with override_globals(source, **setting):
        message = read_import_result(customer.start_import(cluster), 1)
    assert "cannot be an account's default" in message and next(iter(setting)) in message
    assert cluster.run("account", "show", customer.name, check=False).returncode == 1


def test_week_format_of_the_source_is_a_blocker(customer, cluster, source):
    with override_globals(source, default_week_format=3):
        assert "default_week_format" in read_import_result(customer.start_import(cluster), 1)
    assert cluster.run("account", "show", customer.name, check=False).returncode == 1


def test_reserved_account_name_is_a_blocker(customer, cluster):
    customer.name = "root"
    assert "account name root is reserved" in read_import_result(customer.start_import(cluster), 1)


def test_missing_and_system_databases_are_refused(customer, cluster):
    customer.databases += ["absent", "mysql"]
    assert read_import_result(customer.start_import(cluster), 1).count("no customer database") == 2


def test_shared_login_blocks_until_it_is_skipped(customer, cluster, source):
    neighbour = HostedAccount(source)
    customer.execute_as_administrator(
        "CREATE TABLE t SELECT 7 AS n",
        f"GRANT ALL ON {customer.databases[0]}.* TO {neighbour.login}")
    assert neighbour.databases[0] in read_import_result(customer.start_import(cluster), 1)
    command = customer.start_import(cluster, "--skip-logins", neighbour.login)
    assert "cannot stop TRUNCATE" in read_import_result(command, 1)
    customer.execute_as_administrator(
        f"REVOKE {DDL_PRIVILEGES} ON {customer.databases[0]}.* FROM {neighbour.login}")
    with neighbour.connect() as connection:
        customer.run_import(cluster, "--skip-logins", neighbour.login)
        assert get_error_number(connection, "CREATE TABLE t SELECT 1") is None
        assert get_error_number(connection, f"INSERT {customer.databases[0]}.t VALUES (1)") == 1290
        assert get_error_number(connection, f"TRUNCATE {customer.databases[0]}.t") == 1142
    assert customer.execute_as_administrator("SELECT * FROM t") == [(7,)]
    assert_same_contents(customer, cluster)


def test_check_of_a_whole_server(cluster, tmp_path):
    statements_by_blocker = {
        "": ["CREATE TABLE t (n INT)", "CREATE VIEW v AS SELECT * FROM t"],
        "partition": ["CREATE TABLE t (n INT) PARTITION BY HASH (n)"],
        "engine CSV": ["CREATE TABLE t (n INT NOT NULL) ENGINE=CSV"],
        "SEQUENCE": ["CREATE SEQUENCE s"],
        "--max-locked-size": ["CREATE TABLE t ENGINE=MyISAM SELECT * FROM seq_1_to_9999"],
        "first column divides it": [
            "CREATE TABLE t (a INT, seq INT, PRIMARY KEY (a, seq)) ENGINE=MyISAM "
            "SELECT LEAST(seq, 999) AS a, seq FROM seq_1_to_20000",
            "CREATE TABLE u (a INT, seq INT, PRIMARY KEY (a, seq)) ENGINE=MyISAM "
            "SELECT seq % 100 AS a, seq FROM seq_1_to_20000"],
        "PUBLIC": ["GRANT SELECT ON {0}_0.* TO PUBLIC"],
        "anonymous": ["INSERT mysql.db (host, db, select_priv) VALUES ('%', '{0}_0', 'Y')"],
        "function uuid_short": [
            "CREATE TABLE t (n SERIAL)", "CREATE FUNCTION st_own() RETURNS INT RETURN 1",
            "CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW "
            "SET NEW.n = UUID_SHORT() + st_own() + ST_X(POINT(1, 2)) + (SELECT COUNT(*) FROM t)"],
        "function st_buffer": ["CREATE PROCEDURE p() DO ST_BUFFER(POINT(1, 2), 1)"],
        "database `audit`": [
            "CREATE TABLE t (n INT)", "CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW "
            "INSERT audit.log SELECT * FROM {0}_1.u, information_schema.tables"],
        "database `shared`": ["CREATE EVENT e ON SCHEDULE EVERY 1 DAY DO CALL shared.p()"],
        "seq_1_to_3 of the Sequence engine": [
            "CREATE PROCEDURE p() SELECT COUNT(*) FROM seq_1_to_3, seq_1_to_4"],
        "seq_9_to_1_step_2": [
            "CREATE PROCEDURE p() CREATE TEMPORARY TABLE t SELECT * FROM {0}_1.seq_9_to_1_step_2"],
        "innodb_sys_tables": [
            "CREATE PROCEDURE p() SELECT * FROM information_schema.innodb_sys_tables"],
        "character_set_client=latin1 lacks": [
            "SET character_set_client = latin1", "CREATE PROCEDURE p() DO 1", "SET NAMES utf8mb4",
            "ALTER PROCEDURE p COMMENT 'отчёт'"],
        "privileges on tables": ["CREATE TABLE t (n INT)", "GRANT SELECT ON t TO {0}_web"],
        "has a role": ["CREATE ROLE r", "GRANT SELECT ON {0}_0.* TO r", "GRANT r TO {0}_web"],
        "plugin unix_socket": ["ALTER USER {0}_web IDENTIFIED VIA unix_socket"],
        "host names": ["RENAME USER {0}_web TO {0}_web@'web.example.test'"],
        "which is no login": ["UPDATE mysql.db SET host = 'localhost' WHERE user = '{0}_web'"],
        "another account's name": ["GRANT ALL ON {0}_0.* TO {1}_web IDENTIFIED BY 'x'"],
        "unique in the cluster": ["GRANT ALL ON {0}_0.* TO {1} IDENTIFIED BY 'x'"],
    }
    with closing(MariaDb(tmp_path)) as server:
        customers = {blocker: HostedAccount(server, 2) for blocker in statements_by_blocker}
        holder = cluster.create_account("z" + customers[""].name)
        for blocker, customer in customers.items():
            texts = ["GRANT ALL ON {0}_0.* TO {0} IDENTIFIED BY 'x'",
                     *statements_by_blocker[blocker]]
            customer.execute_as_administrator(
                *(text.format(customer.name, holder.name) for text in texts))
        report = read_import_result(
            start_import_command(server, "--check", "--max-locked-size=64KiB", "--cluster",
                                 cluster.directory), 1)
    assert "log_bin=OFF" in report["blockers"][0]
    accounts = {tuple(account["databases"]): account for account in report["accounts"]}
    assert len(accounts) == len(customers)
    for blocker, customer in customers.items():
        found = accounts[tuple(customer.databases)]["blockers"]
        matches = [blocker.lower() in text.lower() for text in found]
        assert matches == [True] * bool(blocker), blocker


def test_literals_that_show_create_table_damages(customer, cluster):
    customer.execute(
        "CREATE TABLE t (mood ENUM('?', '🍮', '🍺') NOT NULL DEFAULT '🍺', tags SET('a', 'b', '🍮'), "
        "icon CHAR(9) NOT NULL DEFAULT '''🍮?' COMMENT '?', note TEXT DEFAULT '🍮?', "
        "flag ENUM(X'FF') CHARSET binary DEFAULT X'FF') COLLATE utf8mb4_bin",
        "INSERT t (tags) VALUES ('b,🍮')")
    expected = customer.execute("SELECT * FROM t")
    customer.run_import(cluster)
    assert customer.execute("INSERT t (tags) VALUES ('b,🍮')", "SELECT * FROM t",
                            port=cluster.servers[0].sql_port) == expected * 2


def test_float_defaults_keep_all_digits(customer, cluster):
    statements = ["INSERT t VALUES ()", "SELECT a + 0e0, b + 0e0, c + 0e0, d + 0e0, e + 0e0 FROM t"]
    expected = customer.execute(
        "CREATE TABLE t (a FLOAT NOT NULL DEFAULT 1.2345678, b FLOAT DEFAULT -16777215, "
        "c FLOAT(7,3) DEFAULT -1234.567, d FLOAT DEFAULT (b - 2) CHECK (d < 5), "
        "e FLOAT DEFAULT 1.2345678e-20 COMMENT 'exponent')", *statements)
    customer.run_import(cluster)
    assert customer.execute(*statements, port=cluster.servers[0].sql_port) == expected * 2


def test_float_values_that_round_beyond_their_precision(customer, cluster):
    statements = ["INSERT t (n) VALUES (3)", "SELECT a + 0e0, b + 0e0, c + 0e0, d + 0e0 FROM t"]
    customer.execute(
        "CREATE TABLE t (id SERIAL, n INT, a FLOAT(10,2) DEFAULT 99999999.99, "
        "b FLOAT(10,2) DEFAULT -99999999.99, c FLOAT(8,8) DEFAULT 0.99999999, "
        "d DOUBLE(20,2) DEFAULT 999999999999999999.99)", "INSERT t (n) VALUES (1)")
    customer.run_import(cluster, "--no-switch")
    expected = customer.execute(*statements)
    assert customer.run_import(cluster)["retries"] == []
    assert_same_contents(customer, cluster)
    assert customer.execute(*statements, port=cluster.servers[0].sql_port) == expected[:1] * 3


@pytest.mark.parametrize("charset, word", [
    ("utf8mb4", "fällig"), ("latin1", "fällig"), ("cp1251", "отчёт"), ("sjis", "予定表")])
def test_non_ascii_parts_of_definitions(customer, cluster, source, charset, word):
    login, database = f"{customer.name}_{word}", customer.databases[0]
    definer, comment = f"DEFINER = `{login}`", f"COMMENT '{word} \\\\ '' {word}'"
    customer.execute_as_administrator(
        f"GRANT ALL ON {database}.* TO `{login}` IDENTIFIED BY 'x'", "CREATE TABLE t (s TEXT)")
    with source.connect(database, charset=charset) as connection:
        for definition in [
            f"EVENT `{word}` ON SCHEDULE EVERY 1 DAY STARTS '2036-01-01' {comment} "
            f"DO SET @s = '{word}'",
            f"EVENT `{word}2` ON SCHEDULE EVERY 1 DAY ON COMPLETION PRESERVE DISABLE DO DO 1",
            f"PROCEDURE `{word}`(s ENUM('{word}')) {comment} INSERT t VALUES (s)",
            f"FUNCTION f() RETURNS ENUM('{word}') DETERMINISTIC {comment} RETURN '{word}'",
            f"TRIGGER `{word}` BEFORE INSERT ON t FOR EACH ROW SET NEW.s = CONCAT(NEW.s, '{word}')",
            f"VIEW v AS SELECT s, f() AS `{word}` FROM t",
        ]:
            query_rows(connection, f"CREATE {definer} {definition}")
    query = " UNION ALL ".join(
        f"SELECT {columns}, definer FROM information_schema.{table} = DATABASE()"
        for columns, table in [
            ("event_name, CONCAT(event_comment, status)", "events WHERE event_schema"),
            ("routine_name, routine_comment", "routines WHERE routine_schema"),
            ("trigger_name, ''", "triggers WHERE trigger_schema"),
            ("table_name, ''", "views WHERE table_schema")])
    expected = sorted(customer.execute_as_administrator(query))
    customer.run_import(cluster)
    port = cluster.servers[0].sql_port
    assert sorted(customer.execute(query, port=port)) == expected
    assert customer.execute(f"CALL `{word}`('{word}')", "SELECT * FROM v", port=port) == [
        (word * 2, word)]
    customer.run_import(cluster, "--cancel", "--accept-data-loss")
    assert sorted(customer.execute_as_administrator(query)) == expected


@pytest.mark.parametrize("zone, arguments", [
    ("Europe/Berlin", []), ("ABC-1:23", ["--system-time-zone=+01:23"])])
def test_account_gets_the_defaults_of_the_source(cluster, tmp_path, monkeypatch, zone, arguments):
    monkeypatch.setenv("TZ", zone)
    with closing(MariaDb(
        tmp_path, *BINLOG_OPTIONS, "--sql-mode=", "--character-set-server=latin1",
        "--collation-server=latin1_german1_ci", "--div-precision-increment=7",
        "--transaction-isolation=READ-COMMITTED", "--lc-time-names=de_DE",
        "--auto-increment-increment=5", "--max-sp-recursion-depth=9", "--ft-min-word-len=2",
        "--ft-stopword-file=", "--default-regex-flags=DOTALL",
    )) as source:
        customer = HostedAccount(source)
        customer.execute_as_administrator(
            "SET GLOBAL check_constraint_checks = 0, GLOBAL foreign_key_checks = 0")
        query = ("SELECT t, MONTHNAME(t), 1 / 3, @@sql_mode, @@character_set_server, "
                 "@@auto_increment_increment, @@max_sp_recursion_depth, @@check_constraint_checks, "
                 "@@collation_server, @@tx_isolation, @@foreign_key_checks FROM t ORDER BY t")
        expected = customer.execute(
            "CREATE EVENT e ON SCHEDULE AT '2036-07-01' DO DO 1",
            "CREATE TABLE t (t TIMESTAMP)", "INSERT t VALUES ('1978-07-01'), ('2024-07-01')", query)
        if arguments:
            assert "--system-time-zone" in read_import_result(customer.start_import(cluster), 1)
        warnings = str(customer.run_import(cluster, *arguments)["warnings"])
        assert warnings.count("tenantdb always has") == 3
        for setting in ("ft_min_word_len=2", "ft_stopword_file=,", "default_regex_flags=DOTALL"):
            assert setting in warnings
        assert customer.execute(query, port=cluster.servers[0].sql_port) == expected
        assert customer.execute(
            "SELECT time_zone = @@time_zone, execute_at = '2036-07-01'"
            " FROM information_schema.events", port=cluster.servers[0].sql_port) == [(1, 1)]


def test_stored_programs_run_only_on_the_side_that_serves(customer, cluster, proxy):
    port = cluster.servers[0].sql_port
    customer.execute(
        "CREATE TABLE orders (id INT PRIMARY KEY, note TEXT)", "CREATE TABLE audit (id INT)",
        "CREATE TABLE ticks (id SERIAL)", "SET sql_mode = 'ANSI_QUOTES,PIPES_AS_CONCAT'",
        "CREATE FUNCTION mark(s TEXT) RETURNS TEXT DETERMINISTIC RETURN s || 'é'",
        """CREATE TRIGGER a BEFORE INSERT ON orders FOR EACH ROW SET NEW."note" = mark(NEW.note)""",
        "CREATE TRIGGER b BEFORE INSERT ON orders FOR EACH ROW PRECEDES a "
        "BEGIN SET NEW.note = NEW.note || 'b'; INSERT audit VALUES (NEW.id); END",
        "CREATE PROCEDURE add_order(n INT) INSERT orders VALUES (n, '')",
        "CREATE VIEW marked AS SELECT mark(note) AS note FROM orders", "CALL add_order(1)",
        "SET time_zone = '+02:00'",
        "CREATE EVENT tick ON SCHEDULE EVERY 1 SECOND DO INSERT ticks VALUES ()",
        "CREATE EVENT idle ON SCHEDULE EVERY 1 SECOND DISABLE DO DELETE FROM ticks")
    queries = [
        "SELECT event_name, status, definer, sql_mode, time_zone, starts FROM "
        "information_schema.events WHERE event_schema = DATABASE() ORDER BY 1",
        "SELECT routine_name, definer, sql_mode FROM information_schema.routines "
        "WHERE routine_schema = DATABASE() ORDER BY 1"]
    expected = [customer.execute(query) for query in queries]
    customer.run_import(cluster, "--no-switch")
    customer.execute("CALL add_order(2)")
    # The destination has its triggers when this row arrives.
    proxy.intercept_statement("` WRITE", lambda: customer.execute("CALL add_order(3)"))
    assert customer.run_import(cluster, port=proxy.port)["retries"] == []
    with customer.connect(port) as connection:
        for text in ["SET {} = 0", "SET STATEMENT {} = 0 FOR DELETE FROM orders"]:
            assert get_error_number(connection, text.format("tenantdb_run_triggers")) == 1227

    assert [customer.execute(query, port=port) for query in queries] == expected
    customer.execute("CALL add_order(4)", port=port)
    assert customer.execute("SELECT * FROM orders JOIN audit USING (id) ORDER BY 1", port=port) == [
        (number, "bé") for number in range(1, 5)]
    assert customer.execute("SELECT DISTINCT note FROM marked", port=port) == [("béé",)]
    source_ticks = customer.execute_as_administrator("SELECT COUNT(*) FROM ticks")
    wait_until(lambda: customer.execute("SELECT COUNT(*) FROM ticks", port=port) > source_ticks)
    assert {row[1] for row in customer.execute_as_administrator(queries[0])} == {"DISABLED"}
    customer.run_import(cluster, "--cancel", "--accept-data-loss")
    assert [customer.execute(query) for query in queries] == expected


def test_table_gets_the_division_scale_of_the_source(customer, cluster, source):
    with override_globals(source, div_precision_increment=12):
        customer.execute(
            "CREATE TABLE t (n INT PRIMARY KEY, third DECIMAL(20, 12) AS (n / 3) STORED)",
            "INSERT INTO t (n) VALUES (1)")
        customer.run_import(cluster)
        assert_same_contents(customer, cluster)


@pytest.mark.parametrize("definition, use", [
    ("VIEW {public}.report AS SELECT n FROM {private}.t", "SELECT * FROM report"),
    ("PROCEDURE {public}.report() SELECT n FROM {private}.t", "CALL report()")],
    ids=["view", "procedure"])
@pytest.mark.parametrize("definer", ["absent@localhost", "root@'10.9.8.7'", "{name}@'10.9.8.7'"])
def test_missing_definer_lends_no_privileges(customer, cluster, source, definition, use, definer):
    private, public = customer.databases
    reader = f"{customer.name}_reader"
    customer.execute_as_administrator(
        "CREATE TABLE t SELECT 1 AS n",
        f"GRANT SELECT, EXECUTE ON {public}.* TO {reader} IDENTIFIED BY 'secret'",
        f"CREATE DEFINER = {definer} {definition}".format(
            name=customer.name, private=private, public=public))

    def get_use_error(port):
        with open_connection(port, reader, "secret", public) as connection:
            return get_error_number(connection, use)

    assert get_use_error(source.port) is not None
    warnings = customer.run_import(cluster)["warnings"]
    assert get_use_error(cluster.servers[0].sql_port) is not None
    assert "does not exist at the source" in str(warnings)


@pytest.mark.parametrize("method", ["mysql_native_password USING PASSWORD('other')", "unix_socket"])
def test_login_with_two_authentication_methods(customer, cluster, method):
    customer.execute_as_administrator(
        f"ALTER USER {customer.login} IDENTIFIED VIA {method} OR "
        f"mysql_native_password USING PASSWORD('{customer.password}')")
    assert "several authentication methods" in read_import_result(customer.start_import(cluster), 1)
    customer.execute_as_administrator(
        f"ALTER USER {customer.login} IDENTIFIED BY '{customer.password}'")
    customer.run_import(cluster)
    assert customer.execute("SELECT 1", port=cluster.servers[0].sql_port) == [(1,)]
