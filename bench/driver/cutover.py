"""The pause and the first write of cutovers, while etcd is healthy, distant, frozen or full."""

import re
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from typing import Any, Iterator

from driver.admin_api import AdminApi
from driver.cpus import use_cpus
from driver.moves import MOVER_RATE, summarize_first_writes
from driver.options import Figures, Options
from driver.systems import TenantDb
from harness import Account, Cluster, wait_until
from harness.delay_relay import DelayRelay
from harness.load import PASSWORD, make_group

FROZEN_MEMBER_COUNTS = {"healthy": 0, "distant": 0, "frozen": 3, "no-majority": 2, "full": 0}
DISTANT_ROUND_TRIP_MS = 50


def set_quota_alarm(cluster: Cluster, is_active: bool) -> None:
    """With this alarm, which etcd raises at its quota, it refuses writes. etcdctl cannot set it."""
    certificates = cluster.directory / "certificates"
    endpoint = AdminApi(cluster.directory).etcd_addresses[0]
    # A gRPC frame with AlarmRequest{action, memberID=1, alarm=NOSPACE}.
    request = bytes([0, 0, 0, 0, 6, 8, 1 if is_active else 2, 16, 1, 24, 1])
    reply = subprocess.check_output([
        "curl", "--silent", "--http2", "--header", "Content-Type: application/grpc",
        "--cacert", certificates / "authority.pem", "--cert", certificates / "operator.pem",
        "--key", certificates / "operator.key", "--data-binary", "@-",
        f"https://{endpoint}/etcdserverpb.Maintenance/Alarm",
    ], input=request)
    assert reply.endswith(bytes([8, 1, 16, 1])), f"etcd did not change the alarm: {reply=}"


@contextmanager
def impair_etcd(cluster: Cluster, condition: str) -> Iterator[None]:
    with ExitStack() as stack:
        for member in cluster.etcd_members[:FROZEN_MEMBER_COUNTS[condition]]:
            member.pause()
            stack.callback(member.resume)
        if condition == "full":
            set_quota_alarm(cluster, True)
            stack.callback(set_quota_alarm, cluster, False)
        yield


def delay_etcd(system: TenantDb) -> DelayRelay:
    endpoints = AdminApi(system.cluster.directory).etcd_addresses
    ports = [int(endpoint.rpartition(":")[2]) for endpoint in endpoints]
    relay = DelayRelay(DISTANT_ROUND_TRIP_MS, ports)
    addresses = [f"127.0.0.1:{relay.ports[port]}" for port in ports]
    for index, server in enumerate(system.cluster.servers):
        server.configure({"directory.endpoints": addresses})
        with use_cpus(system.cpu_plan.get_server_cpus(index)):
            server.restart()
    return relay


def switch_to_standby(cluster: Cluster, api: AdminApi, source_index: int, condition: str) -> Any:
    """A paused gateway delays the fence until etcd is in `condition`."""
    source, gateway = cluster.servers[source_index], cluster.gateways[0]
    with api.connect(source.get_setting("admin.listen")) as connection:
        gateway.pause()
        move = connection.call_operation(
            "move/start", account="mover0", destination=cluster.servers[1 - source_index].name
        )
        with impair_etcd(cluster, condition):
            impairment_time = time.time()
            gateway.resume()
            while not move["has_ended"]:
                move = connection.call_operation("move/wait", account="mover0")
    fence_time = int(re.findall(r"fence_time_us=(\d+)", source.read_log())[-1]) / 1e6
    assert move["state"] == "completed" and fence_time > impairment_time, f"{move=}"
    return move


def measure_cutover(options: Options, condition: str) -> Figures:
    # A move whose hand-over etcd does not store ends after 1.4 s.
    interval = 3 if condition != "healthy" else 0.6 + options.environment.round_trip_ms / 50
    with ExitStack() as stack:
        system = stack.enter_context(closing(
            TenantDb(options.environment, copies=2, use_gateway=True, etcd_member_count=3,
                     gateway_count=1 + options.use_gateway)
        ))
        if condition == "distant":
            stack.enter_context(closing(delay_etcd(system)))
        cluster, api = system.cluster, AdminApi(system.cluster.directory)
        port = cluster.get_member("g1" if options.use_gateway else "s0").sql_port
        mover = make_group(
            "mover", port, row_count=5000, workload=options.mover_workload,
            connection_count=options.connection_count or 32, rate=options.scale_count(MOVER_RATE),
        )
        options.prepare_groups(system, mover)
        account = Account(cluster, "mover0", PASSWORD)
        stack.enter_context(account.connect(server="g0"))
        load = stack.enter_context(ThreadPoolExecutor(1)).submit(
            options.run_load, mover, duration=interval * options.move_count + 4
        )
        start_time = time.monotonic() + 2
        moves = []
        for index in range(options.move_count):
            wait_until(lambda: cluster.run("status", check=False).returncode == 0, "etcd answers")
            time.sleep(max(0, start_time + interval * index - time.monotonic()))
            moves.append(switch_to_standby(cluster, api, index % 2, condition))
        assert not load.done(), "the load ended before the last move"
        report = load.result()
        account.verify()
        log = "".join(server.read_log() for server in cluster.servers)
    return summarize_first_writes(log) | {
        "write_pause_p50_ms": statistics.median(move["write_pause_ms"] for move in moves),
        "steal_cpus": report["steal_cpus"],
    }
