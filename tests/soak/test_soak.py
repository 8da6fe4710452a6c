"""A short run of the soak, and planted leaks that its check must detect."""

import multiprocessing
import os
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack

import pytest

from harness.commands import REPOSITORY
from soak.resources import (
    DEFAULT_GROWTH_LIMITS, MEBIBYTE, check_cluster_growth, check_growth, sample_peaks,
    sample_resources,
)


def test_three_rounds_complete(tmp_path):
    """Caches are still filling after seconds, so only gross leaks can fail this run."""
    subprocess.run(
        [
            sys.executable, "-m", "soak", tmp_path / "run", "--seconds=0", "--faults=1",
            "--fault-seconds=2", "--idle-seconds=1", "--rate=500", "--max-stall=0",
            *(f"--max-growth-{prefix}{limit}" for prefix in ["", "peak-"]
              for limit in ["memory-mib=500", "descriptors=100", "disk-mib=200"]),
            "--kinds", "kill_server", "pause_server", "erase_disk",
        ],
        cwd=REPOSITORY / "tests", check=True,
    )
    assert len((tmp_path / "run" / "samples.csv").read_text().splitlines()) == 1 + 3 * 3


def sample_leaking_process(tmp_path, leaked_resource):
    samples, buffers = [], []
    with ExitStack() as open_files:
        for index in range(3):
            if leaked_resource == "memory_mib":
                buffers.append(b"x" * 40 * MEBIBYTE)
            elif leaked_resource == "descriptors":
                for _ in range(10):
                    open_files.enter_context(open(os.devnull))
            elif leaked_resource == "disk_mib":
                (tmp_path / str(index)).write_bytes(os.urandom(40 * MEBIBYTE))
            with sample_peaks(os.getpid, tmp_path) as peaks:
                sample = sample_resources(os.getpid(), tmp_path)
            samples.append(sample | peaks)
    return samples


@pytest.mark.parametrize("leaked_resource", [None, "memory_mib", "descriptors", "disk_mib"])
def test_leak_in_a_process_is_detected(tmp_path, leaked_resource):
    # A worker's heap can reuse or release resident memory of earlier tests, which hides a leak.
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        samples = pool.submit(sample_leaking_process, tmp_path, leaked_resource).result()
    detected = [text.split()[0] for text in check_growth(samples, DEFAULT_GROWTH_LIMITS)]
    assert detected == ([leaked_resource] if leaked_resource else [])


def test_rising_peak_is_detected(tmp_path):
    samples = []
    for index in range(3):
        with ExitStack() as open_files, sample_peaks(os.getpid, tmp_path) as peaks:
            for _ in range(50 * index):
                open_files.enter_context(open(os.devnull))
        samples.append(sample_resources(os.getpid(), tmp_path) | peaks)
    assert [text.split()[0] for text in check_growth(samples, DEFAULT_GROWTH_LIMITS)] == [
        "peak_descriptors"]


def test_growth_that_starts_in_the_last_third_is_detected():
    samples = [{"memory_mib": value} for value in [100] * 7 + [200, 300]]
    assert list(check_growth(samples, {"memory_mib": 16}))


@pytest.mark.parametrize("last_mib, violation_count", [
    ((120, 100), 0), ((140, 60), 1), ((120, 120), 1),
])
def test_disk_growth_counts_for_each_server_and_for_the_sum(last_mib, violation_count):
    samples = {
        server: [{"disk_mib": value} for value in [100, 100, last_value]]
        for server, last_value in zip(["s0", "s1"], last_mib)
    }
    assert len(list(check_cluster_growth(samples, {"disk_mib": 32}))) == violation_count
