"""Signals for the processes of a local cluster."""

import fcntl
import os
import select
import signal
from pathlib import Path

from harness.polling import wait_until


class Process:
    """A process that the launcher started. It holds a lock on `directory`/pid while it runs."""

    def __init__(self, directory: Path) -> None:
        self.name = directory.name
        self.directory = directory
        self.log_path = directory / "log"

    @property
    def pid(self) -> int:
        """The launcher locks the file slightly before it writes it."""
        return int(wait_until((self.directory / "pid").read_text, f"{self.name} has a pid"))

    def is_running(self) -> bool:
        """A paused process counts as running."""
        try:
            with open(self.directory / "pid") as pid_file:
                fcntl.flock(pid_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        except FileNotFoundError:
            pass
        return False

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace") if self.log_path.exists() else ""

    def kill(self) -> None:
        """Sends SIGKILL and waits for the exit."""
        self._end(signal.SIGKILL)

    def terminate(self) -> None:
        """Sends SIGTERM and waits for the exit."""
        self._end(signal.SIGTERM)

    def pause(self) -> None:
        """Returns when all threads have stopped: they run until one has received the signal."""
        self._send_signal(signal.SIGSTOP)
        wait_until(self._is_stopped, f"{self.name} has stopped", ignored=(OSError,))

    def resume(self) -> None:
        self._send_signal(signal.SIGCONT)

    def _is_stopped(self) -> bool:
        paths = Path(f"/proc/{self.pid}/task").glob("*/status")
        return all("State:\tT" in path.read_text() for path in paths)

    def _send_signal(self, signal_number: int) -> None:
        assert self.is_running(), f"{self.name} is not running:\n{self.read_log()[-4000:]}"
        os.kill(self.pid, signal_number)

    def _end(self, signal_number: int, timeout: float = 120) -> None:
        assert self.is_running(), f"{self.name} is not running:\n{self.read_log()[-4000:]}"
        descriptor = os.pidfd_open(self.pid)
        try:
            signal.pidfd_send_signal(descriptor, signal_number)
            poller = select.poll()
            poller.register(descriptor, select.POLLIN)
            assert poller.poll(timeout * 1000), f"{self.name} still runs after timeout={timeout}s"
        finally:
            os.close(descriptor)
