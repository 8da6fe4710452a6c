"""Loopback port ranges that concurrent test processes never share."""

import fcntl
import os
import random
import socket
import tempfile
from pathlib import Path

PORT_COUNT = 100
# Below the kernel's ephemeral range, so that no outgoing connection takes a reserved port.
BASE_PORTS = range(10000, 21000, PORT_COUNT)


def is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
        return True


class PortRange:
    """Reserves the ports from `base` to `base + PORT_COUNT - 1` with a file lock."""

    def __init__(self) -> None:
        lock_directory = Path(tempfile.gettempdir()) / f"tenantdb-test-ports-{os.getuid()}"
        lock_directory.mkdir(exist_ok=True)
        for base in random.SystemRandom().sample(BASE_PORTS, len(BASE_PORTS)):
            self.base = base
            self._lock_file = open(lock_directory / str(base), "w")
            if self._try_lock() and all(map(is_port_free, range(base, base + PORT_COUNT))):
                return
            self.release()
        raise RuntimeError(f"no free range of {PORT_COUNT} ports in {BASE_PORTS}")

    def release(self) -> None:
        self._lock_file.close()

    def _try_lock(self) -> bool:
        try:
            fcntl.flock(self._lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True
