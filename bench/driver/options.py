"""What every benchmark takes and returns."""

import time
from dataclasses import dataclass
from typing import Any, Optional

from driver.cpus import get_steal_seconds, run_busy_processes, use_cpus
from driver.systems import Environment, System
from harness.load import Group, LoadError, create_dataset, make_group, run_load

# One run's figures by name. A figure's name ends in its unit.
Figures = dict[str, float]
# Each system's runs, by system name.
Results = dict[str, list[Figures]]

STANDARD_RATE = 20000


@dataclass(frozen=True)
class Options:
    environment: Environment
    systems: list[str]
    copies: int
    uses_witness: bool
    use_gateway: bool
    repeat_count: int
    seconds: float
    scale: float
    connection_count: int
    move_count: int
    fault_count: int
    idle_account_count: int
    think_seconds: float
    mover_workload: str
    mover_megabytes: int
    mover_rate: int
    history_ratio: float
    working_set_megabytes: int
    is_cold: bool
    settle_seconds: float
    active_database_count: int
    report_path: str
    breakdown_path: str
    loads: list[str]
    heavy_loads: list[str]
    heavy_scale: float
    rates: list[int]
    sync_delay_ms: float
    mysqld_path: str
    wave_count: int
    wave_seconds: float
    idle_seconds: float
    busy_process_count: int

    def scale_count(self, count: int) -> int:
        return max(1, round(count * self.scale))

    def make_standard_group(self, port: int, **fields: Any) -> Group:
        """Returns the standard server: 250 accounts of 10 databases."""
        defaults = {
            "account_count": self.scale_count(250), "database_count": 10,
            "connection_count": self.connection_count or self.scale_count(1024),
        }
        return make_group("shop", port, **(defaults | fields))

    def prepare_groups(self, system: System, *groups: Group) -> None:
        for group in groups:
            system.create_accounts(group)
        system.finish_setup()
        create_dataset(*groups)

    def run_load(
        self, *groups: Group, expect_errors: bool = False, cpus: Optional[list[int]] = None,
        **scenario: Any,
    ) -> Any:
        start_time, start_steal = time.monotonic(), get_steal_seconds()
        plan = self.environment.cpu_plan
        with run_busy_processes(plan, self.busy_process_count):
            with use_cpus(cpus or plan.get_client_cpus()):
                report = run_load(*groups, **({"duration": self.seconds} | scenario))
        report["steal_cpus"] = (get_steal_seconds() - start_steal) / (time.monotonic() - start_time)
        errors = {name: group["errors"] for name, group in report["groups"].items()}
        if any(errors.values()) and not expect_errors:
            raise LoadError(f"clients saw errors: {errors}")
        return report


def get_quantile(values: list[float], share: float) -> float:
    """Returns the smallest value that at least `share` of `values` do not exceed."""
    return sorted(values)[-1 - int(round((1 - share) * len(values), 6))]
