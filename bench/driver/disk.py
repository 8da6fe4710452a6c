"""Disk conditions that apply equally to every system, and need no privileges."""

import os
import threading
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Iterator
from unittest.mock import patch

from harness import get_build_directory
from harness.background import run_in_background

EVICTION_INTERVAL_SECONDS = 0.02
TABLE_FILE_SUFFIXES = (".sst", ".ibd")


@contextmanager
def preload_sync_delay(trigger_path: Path, delay_ms: float) -> Iterator[None]:
    """Processes started inside the block sync `delay_ms` slower while `trigger_path` exists."""
    library_path = get_build_directory() / "libtenantdb-slow-sync.so"
    variables = {} if delay_ms == 0 else {
        "LD_PRELOAD": str(library_path.resolve(strict=True)), "SLOW_SYNC_FILE": str(trigger_path),
        "SLOW_SYNC_MICROSECONDS": str(round(1000 * delay_ms)),
    }
    with patch.dict(os.environ, variables):
        yield


@contextmanager
def preload_sync_counter(directory: Path) -> Iterator[None]:
    """Processes started inside the block count their syncs for read_sync_count()."""
    library_path = get_build_directory() / "libtenantdb-sync-counter.so"
    with patch.dict(os.environ, LD_PRELOAD=str(library_path.resolve(strict=True)),
                    SYNC_COUNT_DIRECTORY=str(directory)):
        yield


def read_sync_count(directory: Path, pid: int) -> int:
    """Requires: the process has synced at least once."""
    return int.from_bytes((directory / f"{pid}.syncs").read_bytes(), "little")


def list_table_files(directory: Path) -> list[str]:
    return [
        os.path.join(parent, name) for parent, _, names in os.walk(directory) for name in names
        if name.endswith(TABLE_FILE_SUFFIXES)
    ]


def get_table_mebibytes(directory: Path) -> float:
    byte_count = 0
    for path in list_table_files(directory):
        with suppress(FileNotFoundError):  # A compaction removed it.
            byte_count += os.path.getsize(path)
    return byte_count / (1 << 20)


def evict_table_files(directory: Path) -> None:
    for path in list_table_files(directory):
        with suppress(FileNotFoundError), open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextmanager
def evict_page_cache(directory: Path) -> Iterator[None]:
    """Keeps the table files under `directory` out of the kernel's page cache."""
    def evict_until_stopped(stop_event: threading.Event) -> None:
        while not stop_event.wait(EVICTION_INTERVAL_SECONDS):
            evict_table_files(directory)

    with run_in_background(evict_until_stopped):
        yield
