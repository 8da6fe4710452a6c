"""Separate hosts with limited links, emulated on the loopback device of a private namespace.

A server's group ID identifies its packets, which leave through a device of its own with a rate
limit and a FIFO. Those of all other processes share a device without a limit. Each device delays
its packets by half of the round trip. Requires: root, under `unshare --net`.
"""

import os
import socket
import statistics
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

from faults.partitions import FIRST_GROUP_ID, enable_private_loopback, run_nft
from harness.commands import get_build_directory

SERVER_DEVICES = ["server0", "server1", "server2"]
# A packet's DSCP is its device's index plus one, which also erases the sender's priority marks.
DEVICES = [*SERVER_DEVICES, "others"]
FIFO_BYTES = 1000 * 1514
# The kernel splits a burst of segments that exceeds this.
BURST_BYTES = 72 << 10


def run_batch(program: str, commands: list[str]) -> None:
    subprocess.run([program, "-batch", "-"], input="\n".join([*commands, ""]), text=True,
                   check=True)


class EmulatedNetwork:
    def __init__(self, round_trip_ms: float, link_megabits: float, mtu: int = 1500) -> None:
        self.link_megabits = link_megabits
        enable_private_loopback()
        # In the order of DEVICES. While one is stopped, its host sends nothing.
        self.delay_processes = [subprocess.Popen(
            ["nice", "--adjustment=-20", get_build_directory() / "tenantdb-packet-delay",
             str(round(500 * round_trip_ms)), device],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE) for device in DEVICES]
        for process in self.delay_processes:
            assert process.stdout and process.stdout.readline()
        for device in ["all", *DEVICES]:
            for name, value in {"route_localnet": 1, "accept_local": 1, "rp_filter": 0}.items():
                Path(f"/proc/sys/net/ipv4/conf/{device}/{name}").write_text(str(value))
        run_batch("ip", [f"link set lo mtu {mtu}",
                         *(f"link set {device} mtu {mtu} txqueuelen 10000 up"
                           for device in DEVICES)])
        run_batch("tc", [
            *(f"qdisc add dev {device} root tbf rate {link_megabits}mbit burst {BURST_BYTES} "
              f"limit {FIFO_BYTES}" for device in SERVER_DEVICES),
            "qdisc add dev lo clsact",
            *(f"filter add dev lo egress protocol ip prio 1 u32 match ip dsfield {4 * dscp:#x} 0xfc"
              f" action mirred egress redirect dev {name}" for dscp, name in enumerate(DEVICES, 1)),
        ])
        server_rules = "".join(
            f"meta skgid {FIRST_GROUP_ID + index} ip dscp set {index + 1} accept\n"
            for index in range(len(SERVER_DEVICES)))
        run_nft(
            "table ip hosts {\nset local_ports { type inet_service; }\n"
            "chain output { type filter hook output priority 0;\n"
            "tcp sport @local_ports ip dscp set 0 accept\n"
            "tcp dport @local_ports ip dscp set 0 accept\n"
            f"{server_rules}ip dscp set {len(DEVICES)}\n}}\n}}\n")

    def add_local_port(self, port: int) -> None:
        """Connections to `port` stay on one host, without a delay."""
        run_nft(f"add element ip hosts local_ports {{ {port} }}\n")

    @contextmanager
    def use_server_link(self, server_index: int) -> Iterator[None]:
        """Processes that start inside the block send through that server's link."""
        assert server_index < len(SERVER_DEVICES), f"no link for {server_index=}"
        group_ids = os.getresgid()
        os.setresgid(*[FIRST_GROUP_ID + server_index] * 3)
        try:
            yield
        finally:
            os.setresgid(*group_ids)

    def close(self) -> None:
        for process in self.delay_processes:
            process.communicate()

    def measure_round_trip_ms(self, sample_count: int = 101) -> float:
        """Returns the median duration of a TCP handshake."""
        samples = []
        with socket.create_server(("127.0.0.1", 0), backlog=sample_count) as listener:
            for _ in range(sample_count):
                with socket.socket() as client:
                    start_time = time.monotonic()
                    client.connect(listener.getsockname())
                    samples.append(1000 * (time.monotonic() - start_time))
        return statistics.median(samples)
