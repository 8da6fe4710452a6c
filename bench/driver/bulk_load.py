"""An import beside the standard server's traffic."""

import json
import shlex
from contextlib import closing

from driver.options import STANDARD_RATE, Figures, Options
from driver.systems import TenantDb
from harness.commands import get_build_directory
from harness.load import make_group


def measure_bulk_load(options: Options) -> Figures:
    """Loads one account of `mover_megabytes`, with multi-row INSERT statements."""
    with closing(TenantDb(options.environment, options.copies)) as system:
        neighbours = options.make_standard_group(
            system.port, rate=options.scale_count(STANDARD_RATE)
        )
        options.prepare_groups(system, neighbours)
        byte_count = options.scale_count(options.mover_megabytes * 10**6)
        importer = make_group("importer", system.port, archive_bytes=byte_count)
        system.create_accounts(importer)
        scenario = shlex.quote(json.dumps({"groups": [importer]}))
        generator = shlex.quote(str(get_build_directory() / "tenantdb-load"))
        report = options.run_load(
            neighbours, event_commands=[f"echo {scenario} | {generator} prepare"], event_count=1,
            duration=0, event_interval=5,
        )
    clients = report["groups"]["shop"]
    return {
        "import_mb_per_second": byte_count / 1000 / report["events"][0]["duration_ms"],
        "stall_max_ms": clients["event_stalls_ms"][0],
        "p99_ms": clients["event_latency_ms"]["p99"],
        "no_import_p99_ms": clients["latency_ms"]["p99"],
        "steal_cpus": report["steal_cpus"],
    }
