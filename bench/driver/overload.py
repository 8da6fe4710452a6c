"""Page loads at 150% of a server's capacity, and the return to 70%."""

from contextlib import closing
from typing import Any

from driver.options import Figures, Options
from driver.stability import sum_metric
from driver.systems import TenantDb
from harness.load import make_group

CAPACITY_SECONDS = 5
# The best counts, since the dataset's compactions can slow the first ones.
CAPACITY_SAMPLE_COUNT = 3
CAPACITY_CLIENT_COUNT = 64
CLIENT_COUNT = 3000  # Of each group.
OVERLOAD_SECONDS = 20
RECOVERY_SECONDS = 10
NORMAL_SHARE = 0.7
OVERLOAD_SHARE = 1.5
# A later page is no goodput.
CLIENT_TIMEOUT_MS = 2000
TIMELINE_STEP_SECONDS = 0.25
# The service is normal from the first step in which no page takes longer.
NORMAL_LATENCY_MS = 100


def count_timely_pages(report: Any) -> int:
    histogram = report["event_latency_ms"]["histogram"]
    return sum(count for upper_bound, count in histogram if upper_bound <= CLIENT_TIMEOUT_MS)


def measure_overload(options: Options) -> Figures:
    system = TenantDb(options.environment, copies=2, use_gateway=options.use_gateway)
    with closing(system):
        steady, burst = (
            make_group(name, system.port, account_count=options.scale_count(125), workload="page",
                       retries=False, connection_count=options.scale_count(CLIENT_COUNT))
            for name in ["steady", "burst"]
        )
        options.prepare_groups(system, steady, burst)
        capacity = max(
            options.run_load(
                steady | {"connection_count": CAPACITY_CLIENT_COUNT}, duration=CAPACITY_SECONDS
            )["groups"]["steady"]["operations_per_second"]
            for _ in range(CAPACITY_SAMPLE_COUNT)
        )
        reports = options.run_load(
            steady | {"rate": NORMAL_SHARE * capacity},
            burst | {"rate": (OVERLOAD_SHARE - NORMAL_SHARE) * capacity,
                     "stop_time": OVERLOAD_SECONDS},
            warmup=0, duration=OVERLOAD_SECONDS + RECOVERY_SECONDS, expect_errors=True,
            event_commands=[f"sleep {OVERLOAD_SECONDS}"], event_count=1, event_interval=0,
            timeline_step=TIMELINE_STEP_SECONDS,
        )["groups"]
        timeline = reports["steady"]["timeline_ms"][int(OVERLOAD_SECONDS / TIMELINE_STEP_SECONDS):]
        slow_count = next(
            (index for index, latency in enumerate(timeline) if latency <= NORMAL_LATENCY_MS),
            len(timeline))
        goodput = sum(map(count_timely_pages, reports.values())) / OVERLOAD_SECONDS
        error_count = sum(sum(report["errors"].values()) for report in reports.values())
        page_count = sum(report["event_latency_ms"]["count"] for report in reports.values())
        return {
            "capacity_per_second": capacity,
            "offered_percent": 100 * (page_count + error_count) / OVERLOAD_SECONDS / capacity,
            "served_percent": 100 * page_count / OVERLOAD_SECONDS / capacity,
            "goodput_percent": 100 * goodput / capacity,
            "overload_p50_ms": reports["steady"]["event_latency_ms"]["p50"],
            "recovery_seconds": slow_count * TIMELINE_STEP_SECONDS,
            "error_count": error_count,
            "role_change_count": sum_metric(system.cluster, "tenantdb_failovers_total")
            + sum_metric(system.cluster, "tenantdb_standby_removals_total"),
        }
