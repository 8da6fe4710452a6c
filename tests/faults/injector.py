"""Faults on a local cluster."""

import itertools
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Collection, Iterable, Iterator, Optional

from faults.admin import wait_for_witnesses, wait_until_healthy
from faults.history import Fault
from faults.partitions import Firewall
from harness import Cluster
from harness.commands import make_command

# With two copies, writes must resume within 2 s of the start of any of these.
SINGLE_FAULTS = [
    "kill_server", "restart_server", "pause_server", "isolate_server", "mute_server",
    "deafen_server", "cut_link", "kill_etcd", "pause_etcd", "isolate_etcd", "erase_disk",
    "restore_disk",
]
MULTIPLE_FAULTS = ["kill_two_servers", "kill_everything", "kill_during_recovery", "stop_etcd"]
ALL_FAULTS = SINGLE_FAULTS + MULTIPLE_FAULTS
NETWORK_FAULTS = ["isolate_server", "mute_server", "deafen_server", "cut_link", "isolate_etcd"]
DISK_FAULTS = ["erase_disk", "restore_disk"]
# These run only on request. The second needs four servers, and the third also three copies.
SECOND_FAILURES = ["erase_disk_after_kill", "erase_disks_in_turn", "erase_two_disks"]


def make_schedule(kinds: list[str], seed: int) -> Iterator[str]:
    """Repeats `kinds` without end, in one random order."""
    return itertools.cycle(random.Random(seed).sample(kinds, len(kinds)))


class FaultInjector:
    """Each kind of fault is a context manager that undoes it on exit."""

    def __init__(
        self, cluster: Cluster, seed: int, use_firewall: bool,
        spared_servers: Collection[str] = (), copy_count: int = 2,
    ) -> None:
        """Faults of one server never kill any of `spared_servers`."""
        self._cluster = cluster
        self._copy_count = copy_count
        self._random = random.Random(seed)
        self._spared_servers = spared_servers
        self._members = [*cluster.etcd_members, *cluster.servers]
        self._stopped_members = list(self._members)
        self._firewall: Optional[Firewall] = (
            Firewall([member.name for member in self._members]) if use_firewall else None
        )
        self._fault = Fault("", 0)  # Collects the servers that the current fault affects.
        self.kill_count = 0

    def start_members(self) -> None:
        """Starts the new or killed processes, all at once, and none that exited by itself."""
        with ThreadPoolExecutor(len(self._members)) as executor:
            list(executor.map(self._start_member, self._stopped_members))
        self._stopped_members.clear()

    def run_faults(self, kinds: Iterable[str], fault_seconds: float) -> list[Fault]:
        """Injects one fault of each of `kinds` in turn, and waits for recovery after each."""
        faults = []
        for kind in kinds:
            time.sleep(self._random.uniform(0.3, 1))
            self._fault = fault = Fault(kind, time.monotonic())
            print(f"{time.strftime('%T')} {kind} (monotonic {fault.start:.2f})", file=sys.stderr)
            with getattr(self, kind)():
                time.sleep(fault_seconds)
            fault.undo_time = time.monotonic()
            fault.exceeds_redundancy = (
                len(fault.killed_servers | fault.silent_servers) >= self._copy_count)
            for member in self._members:
                assert member.is_running(), f"{member.name} exited:\n{member.read_log()[-4000:]}"
            wait_until_healthy(self._cluster.directory)
            fault.end = time.monotonic()
            faults.append(fault)
        return faults

    @contextmanager
    def kill_server(self) -> Iterator[None]:
        with self._kill_members(self._choose_killable_server()):
            yield

    @contextmanager
    def restart_server(self) -> Iterator[None]:
        """The restart races the failover."""
        with self.kill_server():
            time.sleep(self._random.uniform(0, 0.8))
        yield

    @contextmanager
    def kill_two_servers(self) -> Iterator[None]:
        first, second = self._random.sample(self._cluster.servers, 2)
        with self._kill_members(first):
            time.sleep(self._random.uniform(0, 1.5))
            with self._kill_members(second):
                yield

    @contextmanager
    def kill_everything(self) -> Iterator[None]:
        with self._kill_members(*self._members):
            yield

    @contextmanager
    def kill_during_recovery(self) -> Iterator[None]:
        server = self._choose_killable_server()
        with self._kill_members(server):
            for _ in range(3):
                launcher = self._spawn_launcher(server)
                time.sleep(self._random.uniform(0.02, 0.3))
                if server.is_running():
                    self._fault.repeated_kill_times.append(time.monotonic())
                    server.kill()
                    self.kill_count += 1
                launcher.communicate()
                if server.is_running():
                    break
        yield

    def erase_disk(self):
        return self._erase_disks(self._choose_killable_server())

    @contextmanager
    def erase_disk_after_kill(self) -> Iterator[None]:
        """The accounts of both servers need the first one's disk and their witnesses."""
        first, second = self._random.sample(self._cluster.servers, 2)
        with self._kill_members(first):
            wait_for_witnesses(self._cluster.directory)
            with self._erase_disks(second):
                self._start_member(first)
                yield

    @contextmanager
    def erase_disks_in_turn(self) -> Iterator[None]:
        """The accounts of both servers need the archive and their witnesses."""
        first, second = self._random.sample(self._cluster.servers, 2)
        with self._erase_disks(first):
            wait_for_witnesses(self._cluster.directory)
            with self._erase_disks(second):
                yield

    def erase_two_disks(self):
        return self._erase_disks(*self._random.sample(self._cluster.servers, 2))

    @contextmanager
    def restore_disk(self) -> Iterator[None]:
        """The server returns with an image of its disk from about a second before it died."""
        server = self._choose_killable_server()
        image = server.directory / "image"
        with self._pause_member(server):
            subprocess.run(["cp", "--archive", server.data_directory, image], check=True)
        time.sleep(1)
        wait_until_healthy(self._cluster.directory)
        with self._kill_members(server):
            shutil.rmtree(server.data_directory)
            image.rename(server.data_directory)
            yield

    def kill_etcd(self):
        return self._kill_members(self._choose_etcd_member())

    def stop_etcd(self):
        return self._kill_members(*self._cluster.etcd_members)

    def pause_server(self):
        return self._pause_member(self._choose_server())

    def pause_etcd(self):
        return self._pause_member(self._choose_etcd_member())

    def isolate_server(self):
        return self._partition_member(self._choose_server(), drop_sent=True, drop_received=True)

    def mute_server(self):
        return self._partition_member(self._choose_server(), drop_sent=True, drop_received=False)

    def deafen_server(self):
        return self._partition_member(self._choose_server(), drop_sent=False, drop_received=True)

    def isolate_etcd(self):
        return self._partition_member(
            self._choose_etcd_member(), drop_sent=True, drop_received=self._random.random() < 0.7
        )

    @contextmanager
    def cut_link(self) -> Iterator[None]:
        """Two servers lose each other, and both still reach etcd."""
        first, second = ([server.name] for server in self._random.sample(self._cluster.servers, 2))
        self._firewall.drop_packets(first, second)
        self._firewall.drop_packets(second, first)
        yield
        self._firewall.heal_partitions()

    def _choose_server(self):
        return self._random.choice(self._cluster.servers)

    def _choose_killable_server(self):
        while (server := self._choose_server()).name in self._spared_servers:
            pass
        return server

    def _choose_etcd_member(self):
        return self._random.choice(self._cluster.etcd_members)

    def _spawn_launcher(self, member) -> subprocess.Popen:
        return subprocess.Popen(
            make_command("cluster", "start-server", member.name, "--data-dir",
                         self._cluster.directory),
            group=self._firewall.group_ids[member.name] if self._firewall else None,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
        )

    def _select_servers(self, *members) -> set[str]:
        return {member.name for member in members if member in self._cluster.servers}

    def _start_member(self, member) -> None:
        if member.is_running():
            return
        launcher = self._spawn_launcher(member)
        output, _ = launcher.communicate()
        assert launcher.returncode == 0, f"{member.name} did not start: {output}"
        if self._firewall:
            self._firewall.record_listening_ports(member.name, member.pid)

    @contextmanager
    def _kill_members(self, *members) -> Iterator[None]:
        for member in members:
            member.kill()
            self.kill_count += 1
        self._stopped_members += members
        self._fault.killed_servers |= self._select_servers(*members)
        yield
        self.start_members()

    @contextmanager
    def _erase_disks(self, *servers) -> Iterator[None]:
        # Several stop at the same moment.
        for server in servers if len(servers) > 1 else []:
            server.pause()
        with self._kill_members(*servers):
            for server in servers:
                shutil.rmtree(server.data_directory)
            yield
        for server in servers:
            self._cluster.run("drain", server.name, "--cancel")  # Confirms the new disk.

    @contextmanager
    def _pause_member(self, member) -> Iterator[None]:
        self._fault.silent_servers |= self._select_servers(member)
        member.pause()
        yield
        member.resume()

    @contextmanager
    def _partition_member(self, member, drop_sent: bool, drop_received: bool) -> Iterator[None]:
        others = [other.name for other in self._members if other is not member]
        self._fault.silent_servers |= self._select_servers(member)
        if drop_sent:
            self._firewall.drop_packets([member.name], others)
        if drop_received:
            self._firewall.drop_packets(others, [member.name])
        yield
        self._firewall.heal_partitions()
