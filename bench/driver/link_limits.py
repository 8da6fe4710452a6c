"""A limited outgoing link for each server of a local cluster.

Requires: root, in a private network namespace.
"""

import json
import os
import subprocess

from faults.partitions import FIRST_GROUP_ID, run_nft
from harness import Cluster


def start_servers_in_groups(cluster: Cluster) -> None:
    """A server's group ID identifies its packets."""
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster.start()
    group_ids = os.getresgid()
    for index, server in enumerate(cluster.servers):
        os.setresgid(*[FIRST_GROUP_ID + index] * 3)
        server.terminate()
        server.start()
        os.setresgid(*group_ids)


def limit_links(server_count: int, megabits: int, queue_bytes: int) -> None:
    """Sends each server's packets through a FIFO of its own."""
    commands = "qdisc add dev lo root handle 1: htb\n"
    rules = ""
    for index in range(server_count):
        commands += (f"class add dev lo parent 1: classid 1:{index + 1} htb rate {megabits}mbit"
                     " burst 72k cburst 72k quantum 60000\n"
                     f"qdisc add dev lo parent 1:{index + 1} bfifo limit {queue_bytes}\n")
        rules += f"meta skgid {FIRST_GROUP_ID + index} meta priority set 1:{index + 1}\n"
    subprocess.run(["tc", "-batch", "-"], input=commands, text=True, check=True)
    run_nft("table ip hosts {\nchain output { type filter hook output priority 0;\n"
            f"{rules}}}\n}}\n")


def count_dropped_packets() -> int:
    output = subprocess.check_output(["tc", "-json", "-statistics", "qdisc", "show", "dev", "lo"])
    return sum(queue["drops"] for queue in json.loads(output) if queue["kind"] == "bfifo")


def remove_link_limits() -> None:
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
    run_nft("delete table ip hosts\n")
