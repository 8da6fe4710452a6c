"""Detects work that blocks a process's event loops, and memory that no session is charged for."""

import re
from pathlib import Path

from harness.cluster import Gateway

# Only iterations whose longest run belongs to an account.
ITERATION_PATTERN = re.compile(r"long event loop iteration: .*cpu_ms=([\d.]+) .*account=\w.*")
# A hypervisor's pauses count as CPU time, so tests allow more than the server's 10 ms.
MAX_CPU_MS = 100
MAX_UNCHARGED_BYTES = 256 << 20


def read_memory_status(member: Gateway, field: str) -> int:
    """Returns a field of /proc/PID/status, such as VmRSS or its peak VmHWM, in bytes."""
    status = Path(f"/proc/{member.pid}/status").read_text()
    return int(re.findall(rf"{field}:\s*(\d+) kB", status)[0]) << 10


class IsolationChecker:
    """Covers what `member` does from the construction on."""

    def __init__(
        self, member: Gateway, max_cpu_ms: float = MAX_CPU_MS,
        max_uncharged_bytes: int = MAX_UNCHARGED_BYTES,
    ) -> None:
        self.member = member
        self.max_uncharged_bytes = max_uncharged_bytes
        self.max_cpu_ms = max_cpu_ms
        self.initial_log_length = len(member.read_log())
        self.initial_peak_bytes = read_memory_status(member, "VmHWM")

    def require_no_violation(self) -> None:
        violations = self.list_violations()
        assert not violations, "\n".join(violations)

    def list_violations(self) -> list[str]:
        metrics = self.member.read_metrics()
        iterations = ITERATION_PATTERN.finditer(self.member.read_log(), self.initial_log_length)
        violations = [match[0] for match in iterations if float(match[1]) > self.max_cpu_ms]
        growth_bytes = read_memory_status(self.member, "VmHWM") - self.initial_peak_bytes
        uncharged_bytes = growth_bytes - metrics["tenantdb_session_memory_peak_bytes"] - sum(
            value for name, value in metrics.items() if name.startswith("tenantdb_engine_memory")
        )
        if uncharged_bytes > self.max_uncharged_bytes:
            violations.append(f"the resident memory grew beyond the charges of sessions and "
                              f"caches: {growth_bytes=} {uncharged_bytes=:.0f}")
        return violations
