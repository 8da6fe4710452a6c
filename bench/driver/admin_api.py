"""Direct calls to a cluster's admin ports, for rates that a process per command cannot reach."""

import http.client
import json
import ssl
from contextlib import closing
from pathlib import Path
from typing import Any, Optional

import toml

from harness import run_tenantdb

TIMEOUT_SECONDS = 30


class AdminError(Exception):
    pass


class AdminConnection(http.client.HTTPSConnection):
    """Connects at the first request, and again after a failure."""

    def call_operation(self, operation: str, **parameters: object) -> Any:
        return json.loads(self.fetch_body(f"/v1/{operation}", json.dumps(parameters)))

    def fetch_body(self, target: str, body: Optional[str] = None) -> str:
        try:
            self.request("GET" if body is None else "POST", target, body)
            response = self.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            self.close()
            raise AdminError(f"{target}: {type(error).__name__}") from error
        if response.status != 200:
            raise AdminError(f"{target}: {text.strip()}")
        return text


class AdminApi:
    def __init__(self, cluster_directory: Path) -> None:
        self.cluster_directory = cluster_directory
        settings = toml.load(cluster_directory / "cluster.toml")
        paths = {name: cluster_directory / path for name, path in settings["tls"].items()}
        self.etcd_addresses: list[str] = settings["directory"]["endpoints"]
        self._context = ssl.create_default_context(cafile=paths["authority"])
        self._context.check_hostname = False
        self._context.load_cert_chain(paths["certificate"], paths["private_key"])

    def run_command(self, *arguments: object) -> Any:
        result = run_tenantdb("--cluster", self.cluster_directory, *arguments, "--json")
        return json.loads(result.stdout)

    def find_owner(self, account: str) -> str:
        return str(self.run_command("account", "show", account, "--placement")["server"])

    def open_connection(self, address: str, timeout: float = TIMEOUT_SECONDS) -> AdminConnection:
        return AdminConnection(address, context=self._context, timeout=timeout)

    def call_operation(self, address: str, operation: str, **parameters: object) -> Any:
        with closing(self.open_connection(address)) as connection:
            return connection.call_operation(operation, **parameters)

    def read_metrics(self, address: str) -> dict[str, float]:
        """Works for etcd members too. Returns nothing for a process that does not answer."""
        try:
            with closing(self.open_connection(address, timeout=3)) as connection:
                lines = connection.fetch_body("/metrics").splitlines()
        except AdminError:
            return {}
        samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        return {name: float(value) for name, value in samples}
