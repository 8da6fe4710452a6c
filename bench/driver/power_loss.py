"""Power losses of all servers at once, with a commit in flight on each of 2,500 databases.

Each server has its own ext4 file system on a loop device, so this requires root.
"""

import dataclasses
import fcntl
import os
import random
import shlex
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

from driver.options import Figures, Options
from harness import Cluster, wait_until
from harness.cluster import Server
from harness.load import Group, create_accounts, create_dataset, list_account_names, make_group

ACCOUNT_COUNT = 2500
IMAGE_BYTES = 4 << 30
# Most power losses then strike near a checkpoint.
SETTINGS = {"storage.checkpoint_interval": "1s", "storage.min_free_space": "32MiB"}
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


@dataclasses.dataclass
class LoopDisk:
    directory: Path

    def get_image_path(self) -> Path:
        return self.directory.with_suffix(".image")

    def create_file_system(self) -> None:
        self.directory.mkdir(exist_ok=True)
        with open(self.get_image_path(), "wb") as image:
            image.truncate(IMAGE_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", self.get_image_path()], check=True)

    def mount_file_system(self) -> None:
        subprocess.run(["mount", "-o", "loop", self.get_image_path(), self.directory], check=True)

    def unmount_file_system(self) -> None:
        """Waits until the loop device is free, or the next mount would get the same superblock."""
        def is_detached() -> bool:
            subprocess.run(["umount", self.directory], stderr=subprocess.DEVNULL)
            return not subprocess.check_output(["losetup", "--associated", self.get_image_path()])

        wait_until(is_detached, "the image has no loop device")

    def discard_unsynced_writes(self) -> None:
        """No dirty page or journal transaction reaches the image from now on."""
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            fcntl.ioctl(
                descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)


def cycle_power(servers: list[Server], disks: list[LoopDisk]) -> None:
    for server in servers:
        server.pause()
    for disk in disks:
        disk.discard_unsynced_writes()
    for server, disk in zip(servers, disks):
        server.kill()
        disk.unmount_file_system()
        disk.mount_file_system()
    with ThreadPoolExecutor() as executor:
        list(executor.map(Server.start, servers))


def run_round(options: Options, cluster: Cluster, disks: list[LoopDisk], group: Group) -> Figures:
    """Raises LoadError unless the tables have the acknowledged commits, and no failed one."""
    event_path = cluster.directory / "event"
    quoted_path = shlex.quote(str(event_path))
    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(
            options.run_load, group, warmup=random.uniform(0.5, 1) * options.seconds, duration=0,
            expect_errors=True, event_count=1, event_interval=1,
            event_commands=[f"touch {quoted_path}; while [ -e {quoted_path} ]; do sleep 0.1; done"],
        )
        wait_until(lambda: event_path.exists() or load.done(), timeout=options.seconds + 120)
        try:
            cycle_power(cluster.servers, disks)
        finally:
            event_path.unlink(missing_ok=True)
        databases = load.result()["groups"][group["name"]]["databases"].values()
    return {
        name: sum(database[name] for database in databases)
        for name in ["acknowledged_commits", "unknown_commits"]
    }


def measure_power_loss(options: Options) -> Figures:
    cluster = Cluster(
        options.environment.directory, server_count=options.copies, copies=options.copies,
        settings=SETTINGS | options.environment.settings)
    disks = [LoopDisk(server.data_directory) for server in cluster.servers]
    with ExitStack() as stack:
        for disk in disks:
            disk.create_file_system()
            disk.mount_file_system()
            stack.callback(disk.unmount_file_system)
        stack.enter_context(closing(cluster)).start()
        account_count = options.scale_count(ACCOUNT_COUNT)
        group = make_group("site", cluster.servers[0].sql_port, account_count=account_count,
                           row_count=20, connection_count=account_count)
        create_accounts(cluster, group)
        create_dataset(group)
        rounds = [run_round(options, cluster, disks, group) for _ in range(options.fault_count)]
        with ThreadPoolExecutor(8) as executor:
            verified = list(executor.map(
                lambda name: cluster.run("verify", name), list_account_names(group)))
    return {
        "acknowledged_commits": sum(figures["acknowledged_commits"] for figures in rounds),
        "min_commits_in_flight": min(figures["unknown_commits"] for figures in rounds),
        "verified_account_count": len(verified),
    }
