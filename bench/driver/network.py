"""Separate hosts with limited links, emulated on the loopback device of a private namespace.

A server's group ID identifies its packets, which leave through a device of its own with a rate
limit and a FIFO. Those of all other processes share a device without a limit. Each device delays
its packets by half of the round trip. Requires: root, under `unshare --net`.
"""

import os
import socket
import struct
import subprocess
import threading
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator, Sequence

from driver.cpus import ALL_CPUS, use_cpus
from faults.partitions import FIRST_GROUP_ID, enable_private_loopback, run_nft
from harness.background import run_in_background
from harness.commands import get_build_directory

SERVER_DEVICES = ["server0", "server1", "server2"]
# A packet's DSCP is its device's index plus one, which also erases the sender's priority marks.
DEVICES = [*SERVER_DEVICES, "others"]
FIFO_BYTES = 1000 * 1514
# The kernel splits a burst of segments that exceeds this.
BURST_BYTES = 72 << 10
REAL_TIME_COMMAND = ["chrt", "--fifo", "3"]
SAMPLE_INTERVAL_SECONDS = 0.05
# `tcpi_rtt` in struct tcp_info, in microseconds.
TCP_INFO_ROUND_TRIP = struct.Struct("68xI")


def run_batch(program: str, commands: list[str]) -> None:
    subprocess.run([program, "-batch", "-"], input="\n".join([*commands, ""]), text=True,
                   check=True)


def start_delay_process(
    round_trip_ms: float, device: str, cpus: Sequence[int]
) -> "subprocess.Popen[bytes]":
    """Like an interrupt, the process preempts the servers' real-time threads, where permitted.

    In this process's session, its nice value would give it nearly all of the CPU share that the
    kernel's autogroups divide between it and the load generator.
    """
    has_real_time = subprocess.run([*REAL_TIME_COMMAND, "true"]).returncode == 0
    with use_cpus(list(cpus)):
        return subprocess.Popen(
            [*(REAL_TIME_COMMAND if has_real_time else ["nice", "--adjustment=-20"]),
             get_build_directory() / "tenantdb-packet-delay", str(round(500 * round_trip_ms)),
             device], stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)


class EmulatedNetwork:
    def __init__(
        self, round_trip_ms: float, link_megabits: float, mtu: int = 1500,
        cpus: Sequence[int] = tuple(ALL_CPUS),
    ) -> None:
        self.link_megabits = link_megabits
        enable_private_loopback()
        # In the order of DEVICES. While one is stopped, its host sends nothing.
        self.delay_processes = [
            start_delay_process(round_trip_ms, device, cpus) for device in DEVICES]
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


@contextmanager
def sample_round_trips() -> Iterator[list[float]]:
    """Yields a growing list of TCP handshakes' durations in ms, as the kernel times them."""
    def sample_until_stopped(stop_event: threading.Event) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
                with socket.create_connection(listener.getsockname()) as client:
                    listener.accept()[0].close()
                    info = client.getsockopt(
                        socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_ROUND_TRIP.size)
                    samples.append(TCP_INFO_ROUND_TRIP.unpack(info)[0] / 1000)

    samples: list[float] = []
    with run_in_background(sample_until_stopped):
        yield samples
