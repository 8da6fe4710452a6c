"""Servers' peak memory and CPU time, and the disk's bandwidth."""

import bisect
import fcntl
import mmap
import os
import re
import tempfile
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Callable, Iterator

from driver.cpus import get_cpu_seconds
from harness.background import run_in_background

SAMPLE_INTERVAL_SECONDS = 0.05
WRITE_BYTES = 4 << 20


def get_anonymous_mebibytes(pid: int) -> float:
    return int(re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) / 1024


@contextmanager
def sample_peak_memory(pids: dict[str, int]) -> Iterator[dict[str, float]]:
    """Yields each process's peak anonymous memory in MiB, which is final after the block."""
    peaks = {name: get_anonymous_mebibytes(pid) for name, pid in pids.items()}
    stop_event = threading.Event()

    def sample_until_stopped() -> None:
        while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            for name, pid in pids.items():
                peaks[name] = max(peaks[name], get_anonymous_mebibytes(pid))

    thread = threading.Thread(target=sample_until_stopped)
    thread.start()
    try:
        yield peaks
    finally:
        stop_event.set()
        thread.join()


@contextmanager
def sample_cpu_seconds(pids: list[int]) -> Iterator[Callable[[float], float]]:
    """Yields a function from a monotonic time within the block to the processes' CPU seconds."""
    samples: list[tuple[float, float]] = []

    def add_sample() -> None:
        samples.append((time.monotonic(), sum(map(get_cpu_seconds, pids))))

    def sample_until_stopped(stop_event: threading.Event) -> None:
        while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            add_sample()

    def interpolate_seconds(instant: float) -> float:
        index = bisect.bisect(samples, (instant, 0))
        (start, first), (end, last) = samples[index - 1], samples[index]
        return first + (last - first) * (instant - start) / (end - start)

    add_sample()
    with run_in_background(sample_until_stopped):
        yield interpolate_seconds
    add_sample()


def measure_write_bandwidth(directory: Path, byte_count: int) -> float:
    """Returns the MB/s at which a new file of about `byte_count` random bytes becomes durable."""
    write_count = max(1, byte_count // WRITE_BYTES)
    with tempfile.TemporaryFile(dir=directory) as file, mmap.mmap(-1, WRITE_BYTES) as buffer:
        buffer.write(os.urandom(WRITE_BYTES))
        with suppress(OSError):  # Not every file system has direct I/O.
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
        start_time = time.monotonic()
        for _ in range(write_count):
            os.write(file.fileno(), buffer)
        os.fdatasync(file)
        return write_count * WRITE_BYTES / 1e6 / (time.monotonic() - start_time)
