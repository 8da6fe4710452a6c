"""Which grant and which login options apply. Each test also runs on MariaDB."""

import itertools
import uuid

import pymysql
import pytest

from harness.sql import get_error_number, open_connection, query_rows, query_value


@pytest.fixture
def user():
    return f"u{uuid.uuid4().hex[:12]}"


def get_login_error(port, user, **options):
    try:
        open_connection(port, user, "x", **options).close()
    except pymysql.Error as error:
        return error.args[0]
    return None


def list_permitted_statements(tenant, user, database):
    with open_connection(tenant.port, user, "x") as connection:
        return [
            statement.split()[0] for statement in ["SELECT * FROM {}.t", "DELETE FROM {}.t"]
            if get_error_number(connection, statement.format(database)) is None
        ]


def test_only_the_most_specific_database_grant_applies(tenant, user):
    database = f"{user}_shop"
    tenant.execute(f"CREATE DATABASE {database}", f"CREATE TABLE {database}.t (a INT)")
    suffixes = [r"\_shop", "_shop", r"\_sho_", "_sho_", r"\_sh%", "%ho%p", r"\_%", "_%", "%"]
    for specific, general in itertools.combinations(suffixes, 2):
        tenant.execute(
            f"CREATE OR REPLACE USER {user} IDENTIFIED BY 'x'",
            f"GRANT DELETE ON `{user}{general}`.* TO {user}",
            f"GRANT SELECT ON `{user}{specific}`.* TO {user}",
        )
        assert list_permitted_statements(tenant, user, database) == ["SELECT"], (specific, general)


def test_grants_of_other_matching_hosts_apply_after_those_of_the_login(tenant, user):
    for name in "abc":
        tenant.execute(f"CREATE DATABASE {user}{name}", f"CREATE TABLE {user}{name}.t (a INT)")
    tenant.execute(
        f"GRANT SELECT ON `{user}a%`.* TO {user}@'127.0.0.1' IDENTIFIED BY 'x'",
        f"GRANT ALL ON {user}a.* TO {user}@'%' IDENTIFIED BY 'y'",
        f"GRANT DELETE ON {user}b.* TO {user}@'%'",
        f"GRANT ALL ON {user}c.* TO {user}@'10.%' IDENTIFIED BY 'x'",
    )
    assert [list_permitted_statements(tenant, user, user + name) for name in "abc"] == [
        ["SELECT"], ["DELETE"], []]


def test_netmask_selects_the_login(tenant, user):
    # Without a matching login, MariaDB's error number is that of an arbitrary other login.
    tenant.execute(f"CREATE USER {user} IDENTIFIED BY 'y'")
    tenant.execute(f"CREATE USER {user}@'127.0.1.0/255.255.255.0' IDENTIFIED BY 'x'")
    assert get_login_error(tenant.port, user) == 1045
    tenant.execute(f"CREATE USER {user}@'127.0.1.%' IDENTIFIED BY 'y'")
    with open_connection(tenant.port, user, "x", bind_address="127.0.1.9") as connection:
        assert query_value(connection, "SELECT CURRENT_USER()") == f"{user}@127.0.1.0/255.255.255.0"


@pytest.mark.parametrize("option, error_number, reversal", [
    ("ACCOUNT LOCK", 4151, "ACCOUNT UNLOCK"),
    ("REQUIRE SSL", 1045, "REQUIRE NONE"),
])
def test_imported_login_keeps_its_restriction(tenant, user, option, error_number, reversal):
    tenant.execute(f"CREATE USER {user} IDENTIFIED BY 'x' {option}")
    dump = tenant.execute(f"SHOW CREATE USER {user}") + tenant.execute(f"SHOW GRANTS FOR {user}")
    assert dump[0][0].endswith(option)
    tenant.execute(f"DROP USER {user}", *(statement for (statement,) in dump))
    tenant.move()
    assert get_login_error(tenant.port, user) == error_number
    tenant.execute(f"ALTER USER {user} {reversal}")
    assert get_login_error(tenant.port, user) is None


def test_importing_grants_does_not_renew_an_expired_password(account, user):
    account.execute(f"CREATE USER {user} IDENTIFIED BY 'x' PASSWORD EXPIRE")
    account.execute(*(statement for (statement,) in account.execute(f"SHOW GRANTS FOR {user}")))
    port = account.cluster.servers[1].sql_port
    assert get_login_error(port, user) == 1862
    account.execute(f"ALTER USER {user} IDENTIFIED BY 'x'")
    assert get_login_error(port, user) is None


def test_login_cannot_change_its_own_options(tenant, user):
    tenant.execute(
        f"CREATE USER {user} IDENTIFIED BY 'x' PASSWORD EXPIRE INTERVAL 30 DAY",
        f"GRANT USAGE ON *.* TO {user} REQUIRE NONE WITH MAX_QUERIES_PER_HOUR 0 GRANT OPTION"
        " MAX_USER_CONNECTIONS 0",
    )
    with open_connection(tenant.port, user, "x") as connection:
        assert get_error_number(connection, f"ALTER USER {user} PASSWORD EXPIRE NEVER") == 1227
        assert query_value(connection, "SHOW CREATE USER").endswith("EXPIRE INTERVAL 30 DAY")
        assert query_value(connection, "SHOW GRANTS").endswith("WITH GRANT OPTION")


@pytest.mark.parametrize("host, option", [
    ("web1.example.com", ""), ("%", "REQUIRE X509"), ("%", "WITH MAX_USER_CONNECTIONS 5"),
])
def test_refused_restriction_creates_no_login(account, user, host, option):
    login = f"{user}@'{host}'"
    with account.connect() as connection:
        assert [get_error_number(connection, statement) for statement in [
            f"CREATE USER {login} IDENTIFIED BY 'x' {option}",
            f"GRANT USAGE ON *.* TO {login} IDENTIFIED BY 'x' {option}",
            f"GRANT ALL ON shop.* TO {login}",
        ]] == [1235, 1235, 1133]
        assert len(query_rows(connection, "SELECT DISTINCT grantee FROM"
                              " information_schema.user_privileges")) == 1
