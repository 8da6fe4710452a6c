"""The rates and latencies of this machine, which bound a move's duration and its stall."""

import os
import socket
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Callable, Iterator

from driver.options import Figures, Options
from driver.resources import measure_write_bandwidth

STREAM_COUNT = 4
STREAM_BYTES = 1 << 30
CHUNK_BYTES = 256 << 10
LATENCY_SAMPLE_COUNT = 2000


@contextmanager
def connect_over_loopback() -> Iterator[tuple[socket.socket, socket.socket]]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with socket.create_connection(listener.getsockname()) as client:
            with listener.accept()[0] as server:
                yield client, server


def transfer_stream(byte_count: int) -> None:
    with connect_over_loopback() as (sender, receiver), ThreadPoolExecutor(1) as executor:
        chunk, buffer = bytes(CHUNK_BYTES), bytearray(CHUNK_BYTES)
        for _ in range(byte_count // CHUNK_BYTES):
            executor.submit(sender.sendall, chunk)
        for _ in range(byte_count // CHUNK_BYTES):
            receiver.recv_into(buffer, CHUNK_BYTES, socket.MSG_WAITALL)


def measure_median_ms(operation: Callable[[], object]) -> float:
    durations = []
    for _ in range(LATENCY_SAMPLE_COUNT):
        start_time = time.monotonic()
        operation()
        durations.append(time.monotonic() - start_time)
    return 1000 * statistics.median(durations)


def measure_round_trip_ms() -> float:
    with connect_over_loopback() as (client, server):
        with subprocess.Popen(["cat"], stdin=server.fileno(), stdout=server.fileno()):
            try:
                return measure_median_ms(lambda: (client.send(b"x"), client.recv(1)))
            finally:
                client.shutdown(socket.SHUT_WR)


def write_and_sync(descriptor: int) -> None:
    os.pwrite(descriptor, bytes(4096), 0)
    os.fdatasync(descriptor)


def measure_sync_ms(directory: Path) -> float:
    """Overwrites one block, as a WAL in a preallocated file does."""
    with tempfile.TemporaryFile(dir=directory) as file:
        return measure_median_ms(partial(write_and_sync, file.fileno()))


def measure_cipher_mb_per_second() -> float:
    output = subprocess.check_output(
        ["openssl", "speed", "-mr", "-seconds", "1", "-bytes", "16384", "-evp", "aes-128-gcm"],
        text=True, stderr=subprocess.DEVNULL)
    return float(output.rpartition(":")[2]) / 1e6


def measure_hardware(options: Options) -> Figures:
    """The CPU time per GB covers both ends of a TCP connection, and the cipher at each."""
    directory = options.environment.directory.parent
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    with ThreadPoolExecutor(STREAM_COUNT) as executor:
        list(executor.map(transfer_stream, [STREAM_BYTES] * STREAM_COUNT))
    seconds, cpu_seconds = time.monotonic() - start_time, time.process_time() - start_cpu_time
    gigabytes = STREAM_COUNT * STREAM_BYTES / 1e9
    return {
        "loopback_mb_per_second": 1000 * gigabytes / seconds,
        "cpu_seconds_per_gb": cpu_seconds / gigabytes + 2000 / measure_cipher_mb_per_second(),
        "round_trip_ms": measure_round_trip_ms(),
        "sync_ms": measure_sync_ms(directory),
        "disk_mb_per_second": measure_write_bandwidth(directory, options.scale_count(1 << 30)),
        "server_cpus": options.environment.cpu_plan.cpus_per_server,
    }
