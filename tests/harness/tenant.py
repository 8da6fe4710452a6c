"""One database as an application sees it, on tenantdb or on MariaDB."""

import itertools
import uuid
from dataclasses import dataclass
from typing import Any, Callable

from harness.cluster import Account
from harness.mariadb import MariaDb
from harness.sql import Connection, open_connection, query_rows


@dataclass
class Tenant:
    port: int
    user: str
    password: str
    database: str
    # Moves the account to another server and leaves `port` as it is. Does nothing on MariaDB.
    move: Callable[[], object]

    @classmethod
    def create_in_account(cls, account: Account) -> "Tenant":
        """Connects at s0, the first owner. Moves go round to s1, s2 and back to s0."""
        account.execute("CREATE DATABASE application")
        destinations = itertools.cycle(["s1", "s2", "s0"])
        return cls(
            account.cluster.get_server("s0").sql_port, account.name, account.password,
            "application", lambda: account.move_to(next(destinations)),
        )

    @classmethod
    def create_in_mariadb(cls, server: MariaDb) -> "Tenant":
        database = f"application_{uuid.uuid4().hex}"
        with server.connect() as connection:
            query_rows(connection, f"CREATE DATABASE {database}")
        return cls(server.port, server.user, server.password, database, lambda: None)

    def connect(self, **options: Any) -> Connection:
        return open_connection(self.port, self.user, self.password, self.database, **options)

    def make_command(self, program: str) -> list[str]:
        """Returns the start of a command line for one of MariaDB's client programs."""
        return [
            program, "--no-defaults", "--host=127.0.0.1", f"--port={self.port}",
            f"--user={self.user}", f"--password={self.password}",
        ]

    def execute(self, *statements: str) -> list[Any]:
        """Runs `statements` on one new connection and returns the rows of the last."""
        with self.connect() as connection:
            return [query_rows(connection, statement) for statement in statements][-1]
