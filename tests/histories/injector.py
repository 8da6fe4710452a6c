"""Faults and operator commands, each aimed at one account."""

import random
import time
from typing import Optional

from faults.admin import wait_until_healthy
from faults.injector import MULTIPLE_FAULTS, FaultInjector
from harness import Account, Cluster, CommandError, Server, wait_until
from histories.clients import Client, wait_for_progress
from histories.record import GATEWAY

# Faults that hit the account's owner or the destination just as a move starts.
CUTOVER_FAULTS = ["kill_owner", "pause_owner", "restart_owner", "kill_destination"]
# Faults that hit just after the switch, while sessions resume at the new owner.
HANDOVER_FAULTS = [
    "kill_gateway", "pause_gateway", "kill_new_owner", "pause_new_owner", "kill_former_owner",
    "pause_former_owner",
]
# Faults without a move. In the second, the standby fails as well, just after it has taken over. In
# the third, other clients reach the new owner before the gateway can replay its transactions.
FAILOVER_FAULTS = ["fail_over", "fail_over_twice", "fail_over_behind_gateway"]
# These may delay clients, but cause no error.
HARMLESS_FAULTS = [
    "cancel_move", "drain_owner", "damage_log", "kill_etcd", "pause_etcd", "isolate_etcd"
]
FAULT_SECONDS = 2.5  # Longer than the stall that the manual allows.


def damage_change_log(server: Server) -> None:
    """Inverts a byte in the oldest local record of the first database. Requires: it is flushed."""
    paths = server.data_directory.glob("accounts/*/log/1-*.log")  # Moves omit archived segments.
    path = min(paths, key=lambda path: int(path.stem.partition("-")[2]))
    with path.open("r+b") as segment:
        first_byte = segment.read(1)
        segment.seek(0)
        segment.write(bytes([first_byte[0] ^ 0xFF]))


class AccountInjector(FaultInjector):
    def __init__(self, cluster: Cluster, seed: int, use_firewall: bool) -> None:
        super().__init__(cluster, seed, use_firewall)
        self._generator = random.Random(seed)
        self._target: Optional[Server] = None

    def inject_fault(self, account: Account, kind: str, writer: Optional[Client] = None) -> Server:
        """Returns the server that it aimed at, once the cluster is healthy again.

        A single fault of tests/faults lasts until `writer`, a client of the gateway, has committed.
        """
        cluster, name = account.cluster, account.name
        owner = cluster.get_server(account.get_owner())
        destination = self._generator.choice([s for s in cluster.servers if s is not owner])
        self._target = destination if kind.endswith("destination") else owner
        if kind == "terminate_owner":
            owner.terminate()
            owner.start()
        elif kind == "drain_owner":
            cluster.run("drain", owner.name)
            assert account.get_owner() != owner.name
            cluster.run("drain", owner.name, "--cancel")
        elif kind == "damage_log":
            damage_change_log(owner)
            assert cluster.run("verify", name, check=False).returncode == 1
            wait_until(account.verify, "the damaged copy is rebuilt", ignored=(CommandError,))
        elif kind in FAILOVER_FAULTS:
            self._fail_over(account, kind, owner)
        elif kind in HANDOVER_FAULTS:
            self._target = cluster.get_member({
                "gateway": GATEWAY, "new_owner": destination.name, "former_owner": owner.name,
            }[kind.partition("_")[2]])
            self._disturb_handover(account, kind, self._target, destination)
        else:
            assert writer is not None
            move = cluster.spawn("move", name, "--to", destination.name)
            time.sleep(self._generator.uniform(0, 0.06))
            self._disturb_move(account, kind, self._target, writer)
            move.communicate()
        wait_until_healthy(cluster.directory)
        return self._target

    def _fail_over(self, account: Account, kind: str, owner: Server) -> None:
        gateway = account.cluster.get_member(GATEWAY)
        standby = account.cluster.get_server(account.get_status()["standby"])
        takeover_message = f"took over: account={account.name} "
        takeover_count = standby.read_log().count(takeover_message)
        if kind == "fail_over_behind_gateway":
            gateway.pause()
        # Commits then wait in the standby's socket, and their replies are lost with the owner.
        standby.pause()
        time.sleep(0.03)
        owner.pause()
        standby.resume()
        time.sleep(0.03)
        owner.kill()
        deadline = time.monotonic() + FAULT_SECONDS
        while (standby.read_log().count(takeover_message) == takeover_count
               and time.monotonic() < deadline):
            time.sleep(0.001)
        if kind == "fail_over_twice":
            time.sleep(self._generator.uniform(0, 0.01))
            standby.restart()
        elif kind == "fail_over_behind_gateway":
            time.sleep(0.5)
            gateway.resume()
        owner.start()

    def _disturb_handover(
        self, account: Account, kind: str, target: Server, destination: Server
    ) -> None:
        switch_message = f"switched: account={account.name} "
        switch_count = destination.read_log().count(switch_message)
        move = account.cluster.spawn("move", account.name, "--to", destination.name)
        while move.poll() is None and destination.read_log().count(switch_message) == switch_count:
            time.sleep(0.001)
        assert not move.poll(), move.communicate()
        is_pause = kind.startswith("pause")
        (target.pause if is_pause else target.kill)()
        time.sleep(FAULT_SECONDS)
        (target.resume if is_pause else target.start)()
        move.communicate()

    def _disturb_move(self, account: Account, kind: str, target: Server, writer: Client) -> None:
        if kind == "cancel_move":  # Fails if the move has not started, or has completed.
            account.cluster.run("moves", "cancel", account.name, check=False)
        elif kind == "pause_owner":
            target.pause()
            time.sleep(1.5)
            target.resume()
        elif kind in CUTOVER_FAULTS:
            target.kill()
            time.sleep(0 if kind == "restart_owner" else 1.2)
            target.start()
        else:
            with getattr(self, kind.replace("destination", "server"))():
                time.sleep(FAULT_SECONDS)
                if kind not in MULTIPLE_FAULTS:
                    wait_for_progress([writer])

    def _choose_server(self) -> Optional[Server]:
        return self._target
