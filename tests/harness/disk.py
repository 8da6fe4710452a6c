"""Small file systems. Mounting one requires root."""

import os
import subprocess
from contextlib import contextmanager

FILE_SYSTEM_BYTES = 1 << 30


@contextmanager
def mount_small_file_system(directory, byte_count=FILE_SYSTEM_BYTES, inode_count=1_000_000):
    directory.mkdir(exist_ok=True)
    options = f"size={byte_count},nr_inodes={inode_count}"
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "small", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def measure_available_bytes(directory):
    status = os.statvfs(directory)
    return status.f_bavail * status.f_frsize
