"""Kills the command, the source or the destination at an exact step of an import or an export."""

import signal
import subprocess
import threading
from functools import partial
from typing import Any, Callable

from harness.cluster import Cluster
from harness.hosted_account import HostedAccount, read_import_result
from harness.mariadb import MariaDb
from harness.statement_proxy import StatementProxy

VICTIMS = ["command", "source", "destination"]
# Each step is the side that receives a statement, and a part of its text.
STEPS = {
    "defining": ("destination", "CREATE TABLE `entries`"),
    "copying": ("destination", "`documents` (`id`"),
    "comparing": ("destination", "SQL_NO_CACHE"),
    "applying": ("destination", "`balances` SET"),
    "locking": ("source", "` WRITE"),
    "locked": ("source", "ACCOUNT LOCK"),
    "fenced": ("source", "HANDLER FOR 1094"),
    "opening": ("destination", "ACCOUNT UNLOCK"),
    "sealing": ("source", "CREATE TRIGGER"),
}

# Each step is a sequence of texts that MariaDB receives. The last one triggers the kill.
EXPORT_STEPS = {
    "logins": ["CREATE USER IF NOT EXISTS"],
    "preparing": ["CREATE DATABASE IF NOT EXISTS `"],
    "comparing": ["SQL_NO_CACHE"],
    "applying": ["BINLOG '", "BINLOG '"],
    "fenced": ["ENGINE LOGS", "ENGINE LOGS"],
    "opening": ["ACCOUNT UNLOCK"],
    "finishing": ["DROP DATABASE IF EXISTS tenantdb_export"],
}


class ImportProxies:
    """Proxies for the source and for s0. Create them before the cluster starts."""

    def __init__(self, source: MariaDb, cluster: Cluster) -> None:
        self.cluster = cluster
        self.source = StatementProxy(source.port)
        self.destination = StatementProxy(cluster.servers[0].sql_port)
        cluster.servers[0].configure({"sql.advertise": f"127.0.0.1:{self.destination.port}"})

    def close(self) -> None:
        self.source.close()
        self.destination.close()

    def import_with_kill(self, account: HostedAccount, victim: str, step: str) -> Any:
        """Restarts the victim at once, and returns the result of the import."""
        side, text = STEPS[step]
        return self._run_with_kill(
            partial(account.start_import, self.cluster, "--server=s0", port=self.source.port),
            {"source": account.source, "destination": self.cluster.servers[0]}.get(victim),
            getattr(self, side), [text])

    def export_with_kill(
        self, account: HostedAccount, victim: str, step: str, is_rollback: bool
    ) -> Any:
        start = account.start_rollback if is_rollback else account.start_export
        return self._run_with_kill(
            partial(start, self.cluster, port=self.source.port),
            {"destination": account.source, "source": self.cluster.servers[0]}.get(victim),
            self.source, EXPORT_STEPS[step])

    @staticmethod
    def _run_with_kill(
        start_command: Callable[[], "subprocess.Popen[str]"], server: Any, proxy: StatementProxy,
        texts: list[str],
    ) -> Any:
        """Without `server`, it kills the command."""
        was_killed = threading.Event()

        def kill_victim() -> None:
            (server or command).kill()
            was_killed.set()

        proxy.intercept_sequence(texts, kill_victim)
        command = start_command()
        while not was_killed.wait(0.1):
            assert command.poll() in (None, -signal.SIGKILL), command.communicate()
        if server is None:
            command.communicate()
            return read_import_result(start_command())
        server.start()
        return read_import_result(command)
