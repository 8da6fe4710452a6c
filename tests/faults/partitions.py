"""Packet loss between the processes of a local cluster, by nftables.

All processes share loopback, so each runs under its own group ID, which identifies the sender of a
packet. The receiver is known from its listening ports or from the flows that it has sent on.
Requires: root, in a private network namespace.
"""

import subprocess
import sys
from typing import Iterable

from harness.polling import wait_until

FIRST_GROUP_ID = 61000


def enable_private_loopback() -> None:
    """Refuses to install firewall rules in a network namespace that is in use."""
    if subprocess.check_output(["ip", "link", "show", "up"]):
        sys.exit("network faults require a new network namespace: run under `unshare --net`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_nft(script: str) -> None:
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)


class Firewall:
    def __init__(self, member_names: list[str]) -> None:
        self.group_ids = {name: FIRST_GROUP_ID + index for index, name in enumerate(member_names)}
        self._listening_ports: dict[str, list[str]] = {}
        sets = "".join(
            f"set {name} {{ type inet_service . inet_service; flags dynamic; timeout 20s; }}\n"
            for name in member_names
        )
        # A new connection may reuse the ports of another member's closed one.
        deletions = "".join(
            f"tcp flags syn meta skgid != {group_id} delete @{name} {{ tcp sport . tcp dport }}\n"
            for name, group_id in self.group_ids.items()
        )
        records = "".join(
            f"meta skgid {group_id} update @{name} {{ tcp sport . tcp dport }}\n"
            for name, group_id in self.group_ids.items()
        )
        senders = "".join(
            f"meta skgid {group_id} meta mark set {group_id}\n"
            for group_id in self.group_ids.values()
        )
        # Dropping on input keeps the loss silent: on output, the sender's stack would see it.
        run_nft(
            f"table inet faults {{\n{sets}"
            f"chain output {{ type filter hook output priority 0;\n"
            f"{deletions}{records}{senders}}}\n"
            "chain input { type filter hook input priority 0; }\n}\n"
        )

    def record_listening_ports(self, name: str, pid: int) -> None:
        """Requires: the process is ready. A member keeps its ports across restarts."""
        def list_ports() -> list[str]:
            lines = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
            return [line.split()[3].rpartition(":")[2] for line in lines if f"pid={pid}," in line]

        if name not in self._listening_ports:
            self._listening_ports[name] = wait_until(list_ports, f"{name} listens")

    def drop_packets(self, senders: Iterable[str], receivers: Iterable[str]) -> None:
        """Clients still reach every process."""
        marks = ",".join(str(self.group_ids[name]) for name in senders)
        prefix = f"add rule inet faults input meta mark {{ {marks} }}"
        run_nft("".join(
            f"{prefix} tcp dport . tcp sport @{name} drop\n"
            f"{prefix} tcp dport {{ {','.join(self._listening_ports[name])} }} drop\n"
            for name in receivers
        ))

    def drop_connection_packets(self, source_port: int) -> None:
        run_nft(f"add rule inet faults input tcp sport {source_port} drop\n")

    def drop_random_packets(self, percent: int) -> None:
        """Applies to the packets of every process, also those to its clients."""
        marks = ",".join(map(str, self.group_ids.values()))
        run_nft(
            f"add rule inet faults input meta mark {{ {marks} }} "
            f"numgen random mod 100 < {percent} drop\n"
        )

    def heal_partitions(self) -> None:
        run_nft("flush chain inet faults input\n")
