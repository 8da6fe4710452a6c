"""No account receives the connections of clients that use a default login name."""

from pathlib import Path
from typing import Callable

import pymysql
import pytest

from harness import Account, Cluster
from harness.sql import get_error_number, open_connection

# Stored by fa871b1: `root` has no password, and `admin` has the password "secret".
SNAPSHOT = Path(__file__).parent / "dumps" / "reserved_logins.snapshot"


@pytest.mark.parametrize("name", ["root", "mysql", "debian-sys-maint", "www-data"])
def test_name_cannot_be_taken(account: Account, name: str) -> None:
    with account.connect() as connection:
        assert get_error_number(connection, f"CREATE USER `{name}`@localhost") == 1396
        grant = f"GRANT ALL ON *.* TO `{name}` IDENTIFIED BY 'secret'"
        assert get_error_number(connection, grant) == 1396
    result = account.cluster.run("account", "create", name, "--password", "secret", check=False)
    assert result.returncode != 0 and "reserved" in result.stderr


def test_stored_login_needs_a_password(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(server_count=1)
    cluster.run("restore", "acme", "--snapshot", SNAPSHOT)
    port = cluster.servers[0].sql_port
    open_connection(port, "admin", "secret").close()
    with pytest.raises(pymysql.Error, match="1045"):
        open_connection(port, "root", "")
    Account(cluster, "acme", "pw").execute("ALTER USER root IDENTIFIED BY 'secret'")
    open_connection(port, "root", "secret").close()
