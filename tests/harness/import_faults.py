"""Kills the command, the source or the destination at an exact step of an import."""

import signal
import threading
from typing import Any

from harness.cluster import Cluster
from harness.hosted_account import HostedAccount, read_import_result
from harness.mariadb import MariaDb
from harness.polling import wait_until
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
        server = self.cluster.servers[0]
        was_killed = threading.Event()

        def kill_victim() -> None:
            {"command": command.kill, "source": account.source.kill, "destination": server.kill}[
                victim]()
            was_killed.set()

        # The command does not wait for the seal, so it notices only a loss that precedes its end.
        def delay_opening() -> None:
            if step == "opening":
                kill_victim()
            wait_until(lambda: was_killed.is_set() and not self.source.clients)

        side, text = STEPS[step]
        getattr(self, side).intercept_statement(text, kill_victim)
        if victim == "source" and step in ("opening", "sealing"):
            self.destination.intercept_statement(STEPS["opening"][1], delay_opening)
        command = account.start_import(self.cluster, "--server=s0", port=self.source.port)
        while not was_killed.wait(0.1):
            assert command.poll() in (None, -signal.SIGKILL), command.communicate()
        if victim == "command":
            command.communicate()
            return account.run_import(self.cluster, "--server=s0", port=self.source.port)
        account.source.start() if victim == "source" else server.start()
        return read_import_result(command)
