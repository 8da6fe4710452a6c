"""Deploys a fleet with several servers on each host, for fleet.py.

`prepare` writes the certificates and configuration of all hosts. Copy its directory to each host,
and run `start` there. Every server host also gets a gateway, and is a zone.
"""

import argparse
import os
import subprocess
from pathlib import Path
from typing import Any

import toml

from harness.commands import REPOSITORY, make_command, run_tenantdb

ETCD_CLIENT_PORT = 2379
ETCD_PEER_PORT = 2380
GATEWAY_PORTS = {"sql": 3306, "admin": 7402}
FIRST_SERVER_PORTS = {"sql": 4000, "rpc": 5000, "admin": 6000}
DIRECTORY_SERVER_COUNT = 3
# Ten servers share a host's CPUs and memory.
SERVER_SETTINGS = {
    "threads": 1,
    "storage": {"block_cache": "64MiB", "row_cache": "32MiB", "open_accounts_memory": "256MiB"},
}


def issue_certificate(directory: Path, name: str, role: str, host: str) -> dict[str, str]:
    """Returns the section [tls] of a file in `directory`."""
    run_tenantdb("certificate", "issue", name, "--role", role, "--host", host,
                 "--directory", directory / "certificates")
    file_names = {"authority": "authority.pem", "certificate": f"{name}.pem",
                  "private_key": f"{name}.key", "revocation_list": "revoked.pem"}
    return {key: f"certificates/{file_name}" for key, file_name in file_names.items()}


def make_etcd_environment(directory: Path, host: str, etcd_hosts: list[str]) -> dict[str, str]:
    lines = (REPOSITORY / "packaging/etcd.env").read_text().splitlines()
    environment = dict(line.split("=", 1) for line in lines if line[:1].isupper())
    tls = issue_certificate(directory, host, "etcd", host)
    for prefix in ("ETCD_", "ETCD_PEER_"):
        environment |= {f"{prefix}TRUSTED_CA_FILE": tls["authority"],
                        f"{prefix}CERT_FILE": tls["certificate"],
                        f"{prefix}KEY_FILE": tls["private_key"]}
    return environment | {
        "ETCD_NAME": host,
        "ETCD_CLIENT_CRL_FILE": tls["revocation_list"],
        "ETCD_PEER_CRL_FILE": tls["revocation_list"],
        "ETCD_ADVERTISE_CLIENT_URLS": f"https://{host}:{ETCD_CLIENT_PORT}",
        "ETCD_INITIAL_ADVERTISE_PEER_URLS": f"https://{host}:{ETCD_PEER_PORT}",
        "ETCD_INITIAL_CLUSTER": ",".join(
            f"{name}=https://{name}:{ETCD_PEER_PORT}" for name in etcd_hosts),
    }


def make_listeners(host: str, ports: dict[str, int], port_offset: int = 0) -> dict[str, Any]:
    return {
        section: {"listen": f"0.0.0.0:{port + port_offset}",
                  "advertise": f"{host}:{port + port_offset}"}
        for section, port in ports.items()
    }


def prepare_fleet(options: argparse.Namespace) -> None:
    directory, hosts = options.directory, options.server_hosts
    run_tenantdb("certificate", "create-authority", "--directory", directory / "certificates")
    endpoints = {"endpoints": [f"{host}:{ETCD_CLIENT_PORT}" for host in options.etcd_hosts]}
    documents: dict[str, Any] = {"cluster": {
        "directory": endpoints,
        "tls": issue_certificate(directory, "operator", "operator", "localhost"),
    }}
    for host in options.etcd_hosts:
        documents[f"{host}-etcd"] = make_etcd_environment(directory, host, options.etcd_hosts)
    for host_index, host in enumerate(hosts):
        for index in range(options.servers_per_host):
            name = f"{host}-s{index}"
            documents[name] = SERVER_SETTINGS | make_listeners(host, FIRST_SERVER_PORTS, index) | {
                "name": name, "zone": host, "directory": endpoints,
                "tls": issue_certificate(directory, name, "server", host),
            }
        name = f"{host}-gateway"
        next_hosts = (hosts[host_index:] + hosts[:host_index])[:DIRECTORY_SERVER_COUNT]
        addresses = [f"{next_host}:{FIRST_SERVER_PORTS['rpc']}" for next_host in next_hosts]
        documents[name] = make_listeners(host, GATEWAY_PORTS) | {
            "name": name, "threads": 1, "tls": issue_certificate(directory, name, "gateway", host),
            "directory": {"servers": addresses},
        }
    for name, document in documents.items():
        (directory / f"{name}.toml").write_text(toml.dumps(document))


def start_processes(options: argparse.Namespace) -> None:
    """Returns at once. Each process has its log and its pid file in `options.data_directory`."""
    for path in options.directory.resolve().glob(f"{options.host}-*.toml"):
        data_path = options.data_directory.resolve() / path.stem
        environment = dict(os.environ)
        if path.stem.endswith("-etcd"):
            command = ["etcd"]
            environment |= toml.load(path) | {"ETCD_DATA_DIR": str(data_path)}
        elif path.stem.endswith("-gateway"):
            command = make_command("gateway", "--config", path)
        else:
            command = make_command("server", "--config", path, f"--set=data_directory={data_path}")
        with open(f"{data_path}.log", "a") as log:
            process = subprocess.Popen(command, cwd=path.parent, env=environment,
                                       stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        Path(f"{data_path}.pid").write_text(f"{process.pid}\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="also the --cluster of other commands")
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare")
    prepare.add_argument("--etcd-hosts", nargs="+", required=True)
    prepare.add_argument("--server-hosts", nargs="+", required=True)
    prepare.add_argument("--servers-per-host", type=int, default=10)
    prepare.set_defaults(action=prepare_fleet)
    start = commands.add_parser("start")
    start.add_argument("--host", required=True)
    start.add_argument("--data-directory", type=Path, required=True)
    start.set_defaults(action=start_processes)
    options = parser.parse_args()
    options.action(options)


if __name__ == "__main__":
    main()
