#!/usr/bin/python3
"""Times one durable WAL write for each way of preparing and syncing the file."""

import argparse
import mmap
import os
import tempfile
import time

FILE_BYTES = 64 << 20
METHODS = {
    "append, buffered": ("empty", 0),
    "fallocate, direct": ("allocated", os.O_DIRECT),
    "zero-filled, buffered": ("zeroed", 0),
    "zero-filled, direct": ("zeroed", os.O_DIRECT),
    "zero-filled, direct, O_DSYNC": ("zeroed", os.O_DIRECT | os.O_DSYNC),
}


def open_prepared(path: str, preparation: str, flags: int) -> int:
    with open(path, "wb") as file:
        if preparation == "allocated":
            os.posix_fallocate(file.fileno(), 0, FILE_BYTES)
        elif preparation == "zeroed":
            file.write(bytes(FILE_BYTES))
        file.flush()
        os.fsync(file.fileno())
    return os.open(path, os.O_WRONLY | flags)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory")
    parser.add_argument("--group-bytes", type=int, default=4096)
    arguments = parser.parse_args()
    group = mmap.mmap(-1, arguments.group_bytes)  # Page-aligned, as O_DIRECT requires.
    group.write(os.urandom(arguments.group_bytes))
    latencies: dict[str, list[float]] = {name: [] for name in METHODS}
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        descriptors = {name: open_prepared(f"{directory}/{name}", *METHODS[name])
                       for name in METHODS}
        for index in range(min(1000, FILE_BYTES // len(group))):
            for name, descriptor in descriptors.items():
                start = time.perf_counter()
                os.pwrite(descriptor, group, index * len(group))
                if not METHODS[name][1] & os.O_DSYNC:
                    os.fdatasync(descriptor)
                latencies[name].append((time.perf_counter() - start) * 1e6)
    for name, values in latencies.items():
        values.sort()
        print(f"{name:30} p50_us={values[len(values) // 2]:.0f} "
              f"p99_us={values[len(values) * 99 // 100]:.0f}")


if __name__ == "__main__":
    main()
