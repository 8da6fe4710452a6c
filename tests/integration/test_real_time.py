"""The scheduling policy of a server's threads."""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from harness import wait_until


def list_real_time_threads(pid):
    names = set()
    for path in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):  # The thread has ended.
            if os.sched_getscheduler(int(path.name)) & ~os.SCHED_RESET_ON_FORK == os.SCHED_RR:
                names.add((path / "comm").read_text().strip())
    return names


def test_loops_and_wal_are_real_time_beside_a_busy_process(make_cluster):
    if subprocess.run(["chrt", "--rr", "2", "true"]).returncode != 0:
        pytest.skip("needs CAP_SYS_NICE or an RLIMIT_RTPRIO of 2")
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
