"""What the servers' CPUs and the disk do during any interval of a load. Requires: `perf`, root."""

import bisect
import os
import re
import signal
import subprocess
import threading
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Iterator

from driver.cpus import CpuPlan
from harness.background import run_in_background

SAMPLE_INTERVAL_SECONDS = 0.05
PROFILE_HERTZ = 47
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# The first pattern that matches a sample's stack gives its category.
STACK_CATEGORIES = {
    "network": re.compile(r" (tcp_|sock_|inet_|net_rx)|libcrypto|libssl"),
    "disk": re.compile(r" (ext4_|xfs_|iomap_|blk_|filemap_|jbd2_|virtblk_)"),
    "kernel": re.compile(r"\[kernel"),
    "user": re.compile(""),
}
CPU_COLUMNS = {"idle": 3, "iowait": 4, "steal": 7}
# In the order of the printed table. `other` is the time of other processes, the disk's excepted.
SHARE_NAMES = ["user", "kernel", "network", "disk", "other", "steal", "iowait", "idle"]


class ActivityLog:
    """Cumulative counters over time, and a profile. Times are on CLOCK_MONOTONIC."""

    def __init__(self, pids: dict[str, int], plan: CpuPlan, directory: Path) -> None:
        self._pids = pids
        self._cpus = {name: plan.get_server_cpus(index) for index, name in enumerate(pids)}
        device = directory.stat().st_dev
        self._disk_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        self._times: list[float] = []
        self._samples: list[dict[str, float]] = []
        self._thread_delays: dict[str, int] = {}
        self._server_delays = dict.fromkeys(pids, 0.0)
        self._profile: dict[str, list[tuple[float, str]]] = {name: [] for name in pids}

    def list_cpus(self) -> list[int]:
        return sorted({cpu for cpus in self._cpus.values() for cpu in cpus})

    def add_sample(self) -> None:
        self._times.append(time.monotonic())
        rows = {name: values for name, *values in map(
            str.split, Path("/proc/stat").read_text().splitlines())}
        disk = [int(field) for field in self._disk_path.read_text().split()]
        sample = {
            "steal": int(rows["cpu"][CPU_COLUMNS["steal"]]) / TICKS_PER_SECOND,
            "disk_mb": disk[6] * 512 / 1e6, "disk_queue": disk[10] / 1000,
        }
        for server, cpus in self._cpus.items():
            for name, column in CPU_COLUMNS.items():
                ticks = sum(int(rows[f"cpu{cpu}"][column]) for cpu in cpus)
                sample[f"{server}.{name}"] = ticks / TICKS_PER_SECOND / len(cpus)
            sample[f"{server}.run_queue"] = self._read_run_queue_seconds(server)
        self._samples.append(sample)

    def add_profile(self, script_output: str) -> None:
        for entry in filter(None, map(str.strip, script_output.split("\n\n"))):
            pid, cpu, instant, stack = f"{entry} -".split(maxsplit=3)
            category = next(
                name for name, pattern in STACK_CATEGORIES.items() if pattern.search(stack))
            for server, cpus in self._cpus.items():
                if int(cpu.strip("[]")) in cpus:
                    is_foreign = int(pid) != self._pids[server] and category != "disk"
                    self._profile[server].append(
                        (float(instant.rstrip(":")), "other" if is_foreign else category))

    def get_rate(self, name: str, start: float, end: float) -> float:
        """Returns a counter's increase per second, between the samples that enclose the times."""
        first = max(0, bisect.bisect(self._times, start) - 1)
        last = min(len(self._times) - 1, bisect.bisect(self._times, end))
        increase = self._samples[last][name] - self._samples[first][name]
        return increase / (self._times[last] - self._times[first])

    def get_shares(self, server: str, start: float, end: float) -> dict[str, float]:
        """Returns shares of the server's CPUs, and the mean count of threads that wait for one."""
        shares = {name: self.get_rate(f"{server}.{name}", start, end) for name in CPU_COLUMNS}
        busy_share = max(0, 1 - sum(shares.values()))
        profile = self._profile[server]
        counts = Counter(category for _, category in profile[
            bisect.bisect(profile, (start, "")):bisect.bisect(profile, (end, ""))])
        return {
            name: shares.get(name, busy_share * counts[name] / max(1, counts.total()))
            for name in SHARE_NAMES
        } | {"run_queue": self.get_rate(f"{server}.run_queue", start, end)}

    def _read_run_queue_seconds(self, server: str) -> float:
        """Adds up each thread's increases, since a thread's counter disappears with it."""
        directory = f"/proc/{self._pids[server]}/task"
        for thread in os.listdir(directory):
            with suppress(OSError), open(f"{directory}/{thread}/schedstat", "rb", 0) as file:
                delay = int(file.read(100).split()[1])
                self._server_delays[server] += (delay - self._thread_delays.get(thread, 0)) / 1e9
                self._thread_delays[thread] = delay
        return self._server_delays[server]


@contextmanager
def record_activity(pids: dict[str, int], plan: CpuPlan, directory: Path) -> Iterator[ActivityLog]:
    """The log is complete after the block. The recording runs on the first client CPU."""
    log = ActivityLog(pids, plan, directory)
    recorder_cpu = plan.get_client_cpus()[0]
    profile_path = directory / "perf.data"

    def sample_until_stopped(stop_event: threading.Event) -> None:
        os.sched_setaffinity(0, [recorder_cpu])
        while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            log.add_sample()

    with subprocess.Popen([
        "taskset", "--cpu-list", str(recorder_cpu), "perf", "record", "--quiet", "--no-buildid",
        "--event=cpu-clock:I", f"--freq={PROFILE_HERTZ}", "--clockid=monotonic", "-g",
        f"--cpu={','.join(map(str, log.list_cpus()))}", f"--output={profile_path}",
    ]) as profiler:
        try:
            with run_in_background(sample_until_stopped):
                yield log
        finally:
            profiler.send_signal(signal.SIGINT)
    log.add_profile(subprocess.check_output(
        ["perf", "script", "--no-inline", "--no-demangle", f"--input={profile_path}",
         "--fields=pid,cpu,time,ip,sym,dso"], text=True, errors="replace"))
