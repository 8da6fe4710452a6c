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

    def call_operation(self, address: str, operation: str, **parameters: object) -> Any:
        return json.loads(self._fetch_body(address, f"/v1/{operation}", json.dumps(parameters)))

    def read_metrics(self, address: str) -> dict[str, float]:
        """Works for etcd members too. Returns nothing for a process that does not answer."""
        try:
            lines = self._fetch_body(address, "/metrics", timeout=3).splitlines()
        except AdminError:
            return {}
        samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        return {name: float(value) for name, value in samples}

    def _fetch_body(
        self, address: str, target: str, body: Optional[str] = None,
        timeout: float = TIMEOUT_SECONDS,
    ) -> str:
        connection = http.client.HTTPSConnection(address, context=self._context, timeout=timeout)
        try:
            with closing(connection):
                connection.request("GET" if body is None else "POST", target, body)
                response = connection.getresponse()
                text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            raise AdminError(f"{target}: {type(error).__name__}") from error
        if response.status != 200:
            raise AdminError(f"{target}: {text.strip()}")
        return text
