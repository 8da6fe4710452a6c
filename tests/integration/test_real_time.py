"""The scheduling policy of a server's threads."""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from harness import wait_until
from harness.commands import get_build_directory


def list_real_time_threads(pid):
    names = set()
    for path in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):  # The thread has ended.
            if os.sched_getscheduler(int(path.name)) & ~os.SCHED_RESET_ON_FORK == os.SCHED_RR:
                names.add((path / "comm").read_text().strip())
    return names


@pytest.fixture(autouse=True)
def require_real_time_policy():
    if subprocess.run(["chrt", "--rr", "2", "true"]).returncode != 0:
        pytest.skip("needs CAP_SYS_NICE or an RLIMIT_RTPRIO of 2")


def list_governor_states(pid):
    states = []
    for path in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):  # The thread has ended.
            _, name, state = (path / "stat").read_text().split()[:3]
            if name == "(governor)":
                states.append(state)
    return states


def test_governor_sleeps_if_a_library_sets_the_clock_back(make_cluster, monkeypatch):
    server = make_cluster(server_count=1, copies=1).servers[0]
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(get_build_directory() / "libtenantdb-clock-offset.so"))
        patch.setenv("SETS_MONOTONIC_CLOCK_BACK", "1")
        server.restart()
    wait_until(lambda: all(list_governor_states(server.pid) == ["S"] for _ in range(10)))


def test_loops_and_wal_are_real_time_beside_a_busy_process(make_cluster):
    server = make_cluster(server_count=1, copies=1, settings={"threads": 1}).servers[0]
    cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [max(cpus)])
    try:
        server.restart()
        busy_process = subprocess.Popen(["sha256sum", "/dev/zero"])
    finally:
        os.sched_setaffinity(0, cpus)
    with busy_process:
        try:
            wait_until(lambda: list_real_time_threads(server.pid) == {
                "control", "governor", "loop", "roles", "wal-writer"})
        finally:
            busy_process.kill()
