"""Samples the resources of a process, and detects their growth."""

import os
from contextlib import suppress
from pathlib import Path
from typing import Iterator

MEBIBYTE = 2**20
Sample = dict[str, float]
# The allowed rise of each resource's minimum, from the middle third of a run to its end.
DEFAULT_GROWTH_LIMITS = {"memory_mib": 16, "descriptors": 8, "disk_mib": 32}


def measure_disk_bytes(directory: Path) -> int:
    total = 0
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(FileNotFoundError):
                total += os.stat(os.path.join(parent, name)).st_blocks * 512
    return total


def sample_resources(pid: int, data_directory: Path) -> Sample:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").open())
    return {
        "memory_mib": int(status["RssAnon"].split()[0]) / 1024,
        "descriptors": len(os.listdir(f"/proc/{pid}/fd")),
        "disk_mib": measure_disk_bytes(data_directory) / MEBIBYTE,
    }


def compute_minima(samples: list[Sample], resource: str) -> list[float]:
    """Returns the minimum of each third, which a leak raises and a burst of load does not.

    Requires: at least three samples.
    """
    values = [sample[resource] for sample in samples]
    return [
        min(values[index * len(values) // 3:(index + 1) * len(values) // 3])
        for index in range(3)
    ]


def check_growth(samples: list[Sample], limits: Sample) -> Iterator[str]:
    """Compares the last ninth with the middle third. In the first, caches and change logs fill."""
    for resource, limit in limits.items():
        middle = compute_minima(samples, resource)[1]
        last = min(sample[resource] for sample in samples[8 * len(samples) // 9:])
        if last - middle > limit:
            yield f"{resource} grew from {middle:.1f} to {last:.1f}: limit={limit}"
