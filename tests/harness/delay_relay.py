"""Runs bench/delay_relay.cpp, which adds a round trip time to loopback connections."""

import socket
import statistics
import subprocess
import time
from contextlib import ExitStack

from harness.cluster import Cluster
from harness.commands import get_build_directory


class DelayRelay:
    """`ports` maps each of `target_ports` to the port whose connections reach it with the delay."""

    def __init__(self, round_trip_ms: float, target_ports: list[int]) -> None:
        self._listener = socket.create_server(("127.0.0.1", 0))
        all_ports = [*target_ports, self._listener.getsockname()[1]]
        executable = get_build_directory() / "tenantdb-delay-relay"
        self.process = subprocess.Popen(
            [executable, *map(str, [round_trip_ms, *all_ports])],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE,
        )
        assert self.process.stdout
        self.ports = {port: int(self.process.stdout.readline()) for port in all_ports}

    def open_socket_pair(self, stack: ExitStack) -> tuple[socket.socket, socket.socket]:
        """Returns both ends of a delayed connection, which `stack` closes."""
        port = self.ports[self._listener.getsockname()[1]]
        client = stack.enter_context(socket.create_connection(("127.0.0.1", port)))
        return client, stack.enter_context(self._listener.accept()[0])

    def measure_round_trip_ms(self, sample_count: int = 31) -> float:
        """Returns the median time that one byte takes through the relay and back."""
        samples = []
        with ExitStack() as stack:
            client, server = self.open_socket_pair(stack)
            for _ in range(sample_count):
                start_time = time.monotonic()
                client.send(b"x")
                server.send(server.recv(1))
                client.recv(1)
                samples.append(1000 * (time.monotonic() - start_time))
        return statistics.median(samples)

    def close(self) -> None:
        self.process.communicate()
        self._listener.close()


def delay_cluster_traffic(cluster: Cluster, round_trip_ms: float) -> DelayRelay:
    """Delays the connections from servers and gateways to servers and to etcd.

    Clients and administration commands connect directly. Requires: `cluster` has not started.
    """
    endpoints = cluster.servers[0].get_setting("directory.endpoints")
    etcd_ports = [int(endpoint.rpartition(":")[2]) for endpoint in endpoints]
    rpc_ports = [server.get_port("rpc.listen") for server in cluster.servers]
    relay = DelayRelay(round_trip_ms, etcd_ports + rpc_ports)
    addresses = {port: f"127.0.0.1:{relay_port}" for port, relay_port in relay.ports.items()}
    for server, port in zip(cluster.servers, rpc_ports):
        server.configure({"rpc.advertise": addresses[port]})
        server.configure({"directory.endpoints": [addresses[port] for port in etcd_ports]})
    for gateway in cluster.gateways:
        gateway.configure({"directory.servers": [addresses[port] for port in rpc_ports]})
    return relay
