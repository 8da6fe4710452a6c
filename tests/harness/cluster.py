"""A local cluster, driven through the real command line interface."""

import http.client
import itertools
import json
import ssl
import subprocess
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Optional

import toml

from harness.commands import make_command, run_tenantdb
from harness.ports import PortRange
from harness.processes import Process
from harness.sql import Connection, open_connection, query_rows

# Maps a dotted name from docs/configuration.md to its value.
Settings = dict[str, Any]
# A transfer requires 17 times `min_free_space`, and the default would tie every test to 17 GiB of
# free space on the shared disk.
SHARED_MACHINE_SETTINGS: Settings = {"threads": 2, "storage.min_free_space": "32MiB"}
# For tests of removed history: an archive would supply whatever it had uploaded by then.
NO_ARCHIVE: Settings = {"archive.url": ""}


def make_set_arguments(settings: Optional[Settings]) -> list[str]:
    return [f"--set={name}={json.dumps(value)}" for name, value in (settings or {}).items()]


class Member(Process):
    """A process that `cluster start-server` can start: an etcd member, a server or a gateway."""

    def start(self) -> None:
        """Returns when the process is ready."""
        run_tenantdb("cluster", "start-server", self.name, "--data-dir", self.directory.parent)

    def restart(self) -> None:
        """Sends SIGKILL if the process runs, then starts it."""
        if self.is_running():
            self.kill()
        self.start()


class Gateway(Member):
    """A tenantdb process with a MySQL port."""

    @property
    def configuration_path(self) -> Path:
        return self.directory / "tenantdb.toml"

    @property
    def sql_port(self) -> int:
        return self.get_port("sql.listen")

    def get_port(self, setting_name: str) -> int:
        """Returns the port of sql.listen, rpc.listen or admin.listen."""
        return int(self.get_setting(setting_name).rpartition(":")[2])

    def get_setting(self, name: str) -> Any:
        value: Any = toml.load(self.configuration_path)
        for key in name.split("."):
            value = value[key]
        return value

    def read_metrics(self) -> dict[str, float]:
        """Returns the samples of /metrics by name, labels included."""
        authority, certificate, private_key = (
            self.directory / self.get_setting(f"tls.{name}")
            for name in ["authority", "certificate", "private_key"]
        )
        context = ssl.create_default_context(cafile=authority)
        context.load_cert_chain(certificate, private_key)
        port = self.get_port("admin.listen")
        with closing(http.client.HTTPSConnection("127.0.0.1", port, context=context)) as connection:
            connection.request("GET", "/metrics")
            lines = connection.getresponse().read().decode().splitlines()
        samples = (line.rpartition(" ") for line in lines if not line.startswith("#"))
        return {name: float(value) for name, _, value in samples}

    def configure(self, settings: Settings) -> None:
        """Edits the configuration file, which takes effect at the next start.

        To put a proxy in front of a server, set rpc.advertise; in front of etcd, set
        directory.endpoints.
        """
        document = toml.load(self.configuration_path)
        for name, value in settings.items():
            *table_names, key = name.split(".")
            table = document
            for table_name in table_names:
                table = table.setdefault(table_name, {})
            table[key] = value
        self.configuration_path.write_text(toml.dumps(document))


class Server(Gateway):
    @property
    def data_directory(self) -> Path:
        return self.directory / "data"


@dataclass
class Account:
    cluster: "Cluster"
    name: str
    password: str

    def connect(
        self, database: Optional[str] = None, server: Optional[str] = None, **options: Any
    ) -> Connection:
        """Logs in at the named server or gateway, by default at the current owner."""
        port = self.cluster.get_member(server or self.get_owner()).sql_port
        return open_connection(port, self.name, self.password, database, **options)

    def execute(self, *statements: str, database: Optional[str] = None) -> list[Any]:
        """Runs `statements` on one new connection and returns the rows of the last."""
        with self.connect(database) as connection:
            return [query_rows(connection, statement) for statement in statements][-1]

    def get_status(self) -> Any:
        """Returns the output of `account show`."""
        return self.cluster.run_json("account", "show", self.name)

    def get_owner(self) -> str:
        return str(self.cluster.run_json("account", "show", self.name, "--placement")["server"])

    def move_to(self, server: str) -> Any:
        return self.cluster.run_json("move", self.name, "--to", server)

    def verify(self) -> Any:
        """Raises CommandError unless every copy matches the change logs."""
        return self.cluster.run_json("verify", self.name)

    def read_change_log(self, database: str, *arguments: object) -> list[Any]:
        return self.cluster.run_json_lines("log", "show", f"{self.name}/{database}", *arguments)


class Cluster:
    """Creates a cluster's files. start() launches its processes and close() ends them."""

    def __init__(
        self,
        directory: Path,
        server_count: int = 3,
        copies: Optional[int] = None,
        etcd_member_count: int = 1,
        gateway_count: int = 0,
        settings: Optional[Settings] = None,
    ) -> None:
        self.directory = directory
        self.servers = [Server(directory / f"s{i}") for i in range(server_count)]
        self.gateways = [Gateway(directory / f"g{i}") for i in range(gateway_count)]
        self.etcd_members = [Member(directory / f"etcd{i}") for i in range(etcd_member_count)]
        self._ports = PortRange()
        self._account_numbers = itertools.count()
        self._background_commands: list["subprocess.Popen[str]"] = []
        self._mounted_min_free_space = (settings or {}).get("storage.min_free_space", "1GiB")
        self.base_port = self._ports.base
        self._run_up(
            "--no-start", "--etcd-members", etcd_member_count, "--gateways", gateway_count,
            *(["--copies", copies] if copies else []),
            *make_set_arguments(SHARED_MACHINE_SETTINGS | (settings or {})),
        )

    def start(self) -> None:
        """Starts every process that is not running, and returns when all are ready.

        A server on a file system of its own does not get the reduced `min_free_space`.
        """
        for server in self.servers:
            if server.data_directory.is_mount():
                server.configure({"storage.min_free_space": self._mounted_min_free_space})
        self._run_up("--detach")

    def stop(self, force: bool = False) -> None:
        run_tenantdb(
            "cluster", "down", "--data-dir", self.directory, *(["--force"] if force else [])
        )

    def close(self) -> None:
        for command in self._background_commands:
            command.kill()
            command.wait()
        self.stop(force=True)
        self._ports.release()

    def add_server(self) -> Server:
        self.servers.append(Server(self.directory / f"s{len(self.servers)}"))
        self.start()
        return self.servers[-1]

    def get_server(self, name: str) -> Server:
        return {server.name: server for server in self.servers}[name]

    def get_member(self, name: str) -> Gateway:
        return {member.name: member for member in [*self.servers, *self.gateways]}[name]

    def run(self, *arguments: object, **options: Any) -> "subprocess.CompletedProcess[str]":
        """Runs an administration command. `options` are those of run_tenantdb."""
        return run_tenantdb("--cluster", self.directory, *arguments, **options)

    def run_json(self, *arguments: object, **options: Any) -> Any:
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def run_json_lines(self, *arguments: object, **options: Any) -> list[Any]:
        output = self.run(*arguments, "--json", **options).stdout
        return [json.loads(line) for line in output.split("\n") if line]

    def spawn(self, *arguments: object) -> "subprocess.Popen[str]":
        """Starts an administration command with piped output. close() ends it."""
        command = subprocess.Popen(
            make_command("--cluster", self.directory, *arguments),
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
        )
        self._background_commands.append(command)
        return command

    def create_account(
        self, name: Optional[str] = None, server: Optional[str] = None,
        password: str = "test-password",
    ) -> Account:
        name = name or f"account{next(self._account_numbers)}"
        self.run(
            "account", "create", name, *(["--server", server] if server else []), stdin=password
        )
        return Account(self, name, password)

    def format_logs(self, line_count: int = 40) -> str:
        """Returns the last `line_count` log lines of each server and gateway."""
        return "\n".join(
            f"--- {member.log_path}\n" + "\n".join(member.read_log().splitlines()[-line_count:])
            for member in [*self.servers, *self.gateways]
        )

    def _run_up(self, *arguments: object) -> None:
        run_tenantdb(
            "cluster", "up", "--servers", len(self.servers), "--data-dir", self.directory,
            "--base-port", self.base_port, *arguments,
        )
