"""Starts real tenantdb clusters and MariaDB servers on loopback, for multi-process tests."""

from harness.cluster import NO_ARCHIVE, Account, Cluster, Gateway, Server
from harness.commands import CommandError, get_build_directory, run_tenantdb
from harness.mariadb import MariaDb
from harness.polling import wait_until
from harness.ports import PortRange
from harness.processes import Process
from harness.sql import Connection, query_rows, query_value

__all__ = [
    "NO_ARCHIVE", "Account", "Cluster", "CommandError", "Connection", "Gateway", "MariaDb",
    "PortRange", "Process", "Server", "get_build_directory", "query_rows", "query_value",
    "run_tenantdb", "wait_until",
]
