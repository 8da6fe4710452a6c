"""CPU assignment for servers and clients."""

import os
import re
import subprocess
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator

BUSY_SERVER_COUNT = 3
BUSY_COMMAND = ["setpriv", "--pdeathsig", "KILL", "sha256sum", "/dev/zero"]


@dataclass(frozen=True)
class CpuPlan:
    """Disjoint CPU sets where the machine has enough CPUs, and overlapping ones otherwise."""

    cpus_per_server: int

    def get_client_cpus(self) -> list[int]:
        return self._get_cpus(0, max(self.cpus_per_server, min(8, len(ALL_CPUS) // 2)))

    def get_server_cpus(self, server_index: int) -> list[int]:
        first_index = len(self.get_client_cpus()) + server_index * self.cpus_per_server
        return self._get_cpus(first_index, self.cpus_per_server)

    def get_network_cpus(self) -> list[int]:
        """Returns the least loaded CPUs: all but the clients' and the first server's."""
        return ALL_CPUS[len(self.get_client_cpus()) + self.cpus_per_server:] or ALL_CPUS

    @staticmethod
    def _get_cpus(first_index: int, count: int) -> list[int]:
        return [ALL_CPUS[(first_index + step) % len(ALL_CPUS)] for step in range(count)]


ALL_CPUS = sorted(os.sched_getaffinity(0))


@contextmanager
def use_cpus(cpus: list[int]) -> Iterator[None]:
    """Processes that this thread starts inside the block stay on `cpus`."""
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, ALL_CPUS)


@contextmanager
def run_busy_processes(plan: CpuPlan, count_per_server: int) -> Iterator[None]:
    """Runs CPU-bound processes of normal priority on the CPUs of each of the first servers."""
    with ExitStack() as stack:
        for server_index in list(range(BUSY_SERVER_COUNT)) * count_per_server:
            with use_cpus(plan.get_server_cpus(server_index)):
                stack.callback(stack.enter_context(subprocess.Popen(BUSY_COMMAND)).kill)
        yield


def get_cpu_seconds(pid: int) -> float:
    with open(f"/proc/{pid}/stat") as stat_file:
        fields = stat_file.read().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def get_steal_seconds() -> float:
    """Returns the CPU time that the hypervisor has withheld from this machine."""
    with open("/proc/stat") as stat_file:
        return int(stat_file.readline().split()[8]) / os.sysconf("SC_CLK_TCK")


def count_wake_ups(pid: int) -> int:
    """Returns how often the process's current threads have slept."""
    total = 0
    for status_path in Path(f"/proc/{pid}/task").glob("*/status"):
        with suppress(OSError):  # The thread has ended.
            total += int(re.findall(r"\nvoluntary_ctxt_switches:(.*)", status_path.read_text())[0])
    return total
