"""Shows that the firewall drops the packets of the named members, and no others."""

import os
import socket
import struct
import subprocess
import sys

import pytest

from faults.partitions import Firewall, enable_private_loopback
from harness.commands import REPOSITORY

SOURCE_PORT = 40000


def check_reused_port() -> None:
    """Requires: a new network namespace."""
    enable_private_loopback()
    firewall = Firewall(["former", "current", "acceptor"])

    def create_socket(member: str) -> socket.socket:
        os.setegid(firewall.group_ids[member])
        result = socket.socket()
        # Without TIME_WAIT, the port is free at once.
        result.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        result.settimeout(10)
        return result

    listener = create_socket("acceptor")
    listener.bind(("127.0.0.1", 0))
    listener.listen()

    def open_connection(member: str) -> tuple[socket.socket, socket.socket]:
        dialer = create_socket(member)
        dialer.bind(("127.0.0.1", SOURCE_PORT))
        dialer.connect(listener.getsockname())
        os.setegid(firewall.group_ids["acceptor"])
        return dialer, listener.accept()[0]

    for member in firewall.group_ids:
        firewall._listening_ports[member] = ["1"]  # Only the flows identify the dialers.
    for endpoint in open_connection("former"):
        endpoint.close()
    dialer, accepted = open_connection("current")

    firewall.drop_packets(["acceptor"], ["former"])
    accepted.sendall(b"1")
    assert dialer.recv(1) == b"1"

    firewall.drop_packets(["acceptor"], ["current"])
    accepted.sendall(b"2")
    dialer.settimeout(0.3)
    with pytest.raises(TimeoutError):
        dialer.recv(1)


def test_reused_port_belongs_only_to_its_current_member():
    if os.geteuid() != 0:
        pytest.skip("network faults require root")
    subprocess.run(
        ["unshare", "--net", sys.executable, "-m", "faults.test_partitions"],
        cwd=REPOSITORY / "tests", check=True,
    )


if __name__ == "__main__":
    check_reused_port()
