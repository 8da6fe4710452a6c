"""How fast a copy that has fallen behind replays one database's commits."""

import time
from contextlib import closing

from driver.options import Figures, Options
from driver.systems import TenantDb
from harness import wait_until
from harness.load import make_group

# Below the time after which an owner gives up a lost standby's copy.
MAX_LOAD_SECONDS = 5
# Below an account's default limit of 1,000 connections.
CONNECTION_COUNT = 900


def measure_tail_replay(options: Options) -> Figures:
    """Commits at the owner's peak while its standby is paused, and then times the catch-up."""
    with closing(TenantDb(options.environment, copies=2)) as system:
        group = make_group(
            "shop", system.port, row_count=options.scale_count(100_000),
            connection_count=options.connection_count or options.scale_count(CONNECTION_COUNT),
        )
        options.prepare_groups(system, group)
        cluster = system.cluster

        def has_standby() -> bool:
            return bool(cluster.run_json("account", "show", "shop0", "--placement")["standby"])

        wait_until(has_standby)
        cluster.get_server("s1").pause()
        wait_until(lambda: not has_standby())
        report = options.run_load(group, duration=min(options.seconds, MAX_LOAD_SECONDS), warmup=0)
        start_time = time.monotonic()
        cluster.get_server("s1").resume()
        wait_until(has_standby)
        seconds = time.monotonic() - start_time
        log = cluster.get_server("s0").read_log()
        assert "copied a snapshot" not in log, "the standby got a snapshot instead of the tail"
    clients = report["groups"]["shop"]
    commit_count = sum(entry["acknowledged_commits"] for entry in clients["databases"].values())
    return {
        "source_commits_per_second": clients["operations_per_second"],
        "replayed_commits_per_second": commit_count / seconds,
        "catch_up_seconds": seconds,
        "steal_cpus": report["steal_cpus"],
    }
