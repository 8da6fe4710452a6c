"""A private MariaDB server, the oracle for SQL behaviour."""

import getpass
import subprocess
from pathlib import Path
from typing import Any, Optional

import pymysql

from harness.polling import wait_until
from harness.ports import PortRange
from harness.sql import Connection, open_connection

TIME_ZONES = ("UTC", "Europe/Berlin", "America/New_York", "Australia/Lord_Howe")


class MariaDb:
    """Runs on its own data directory and port, with Debian's default character set."""

    user = "oracle"
    password = "oracle-password"
    server_path = "/usr/sbin/mariadbd"

    def __init__(self, directory: Path, *server_options: str) -> None:
        self.directory = directory
        self._ports = PortRange()
        self.port = self._ports.base
        directory.mkdir(parents=True, exist_ok=True)
        options = [
            "--no-defaults", f"--datadir={directory / 'data'}", f"--user={getpass.getuser()}",
            f"--tmpdir={directory}", "--loose-innodb-log-file-size=16M",
            "--innodb-flush-log-at-trx-commit=0",
        ]
        subprocess.run(self.make_install_command(options), check=True, capture_output=True)
        init_file = directory / "init.sql"
        init_file.write_text(
            f"CREATE USER IF NOT EXISTS {self.user}@'%' IDENTIFIED BY '{self.password}';\n"
            f"GRANT ALL ON *.* TO {self.user}@'%' WITH GRANT OPTION;\n"
        )
        self._command = [
            self.server_path, *options, "--bind-address=127.0.0.1", f"--port={self.port}",
            "--socket=mariadb.sock", f"--init-file={init_file}", "--skip-name-resolve",
            "--character-set-server=utf8mb4", "--collation-server=utf8mb4_general_ci",
            *server_options,
        ]
        self.start()

    def start(self) -> None:
        with open(self.directory / "log", "a") as log_file:
            self._process = subprocess.Popen(self._command, stdout=log_file, stderr=log_file)
        self.pid = self._process.pid
        try:
            wait_until(self.connect, "MariaDB accepts logins", ignored=(pymysql.Error,)).close()
        except TimeoutError:
            self.close()
            raise

    def make_install_command(self, options: list[str]) -> list[str]:
        return ["mariadb-install-db", *options, "--skip-test-db"]

    def load_time_zones(self) -> None:
        for name in TIME_ZONES:
            statements = subprocess.check_output(
                ["mariadb-tzinfo-to-sql", f"/usr/share/zoneinfo/{name}", name])
            subprocess.run(
                ["mariadb", "--no-defaults", "--host=127.0.0.1", f"--port={self.port}",
                 f"--user={self.user}", f"--password={self.password}", "mysql"],
                input=statements, check=True)

    def connect(self, database: Optional[str] = None, **options: Any) -> Connection:
        return open_connection(self.port, self.user, self.password, database, **options)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def close(self) -> None:
        self.kill()
        self._ports.release()
