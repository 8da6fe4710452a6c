"""Fills one etcd member with synthetic records, and measures its size and its restart."""

import argparse
import base64
import http.client
import json
import multiprocessing
import os
import subprocess
import tempfile
import time
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any

from driver.cpus import get_cpu_seconds
from driver.resources import get_anonymous_mebibytes
from harness import wait_until
from harness.ports import PortRange

ACCOUNTS_PER_SERVER = 2500
ACCOUNTS_PER_TRANSACTION = 31  # Of four keys each.
ACCOUNT_RECORD_BYTES = 80
LOGIN_RECORD_BYTES = 30
# The value of packaging/etcd.env.
SNAPSHOT_COUNT = 10000


def call_etcd(port: int, method: str, request: Any) -> Any:
    with closing(http.client.HTTPConnection("127.0.0.1", port, timeout=60)) as connection:
        connection.request("POST", f"/v3/{method}", json.dumps(request))
        response = json.load(connection.getresponse())
    if "error" in response:
        raise OSError(f"method={method}: {response['error']}")
    return response


def make_put(key: str, value_bytes: int) -> Any:
    return {"key": base64.b64encode(key.encode()).decode(),
            "value": base64.b64encode(os.urandom(value_bytes)).decode()}


def write_accounts(port: int, server_count: int, first_index: int) -> None:
    puts = []
    for index in range(first_index, first_index + ACCOUNTS_PER_TRANSACTION):
        name = f"customer{index}"
        puts += [make_put(f"accounts/{name}", ACCOUNT_RECORD_BYTES),
                 make_put(f"logins/{name}", LOGIN_RECORD_BYTES)]
        puts += [make_put(f"copies/server{(index + step) % server_count}/{name}", 0)
                 for step in range(2)]
    call_etcd(port, "kv/txn", {"success": [{"requestPut": put} for put in puts]})


def write_registration(port: int, index: int) -> None:
    call_etcd(port, "kv/put", make_put(f"servers/{index % 1000}", 300))


def start_etcd(directory: Path, port: int) -> "subprocess.Popen[bytes]":
    client_url, peer_url = (f"http://127.0.0.1:{port + offset}" for offset in range(2))
    process = subprocess.Popen([
        "etcd", f"--data-dir={directory}", f"--listen-client-urls={client_url}",
        f"--advertise-client-urls={client_url}", f"--listen-peer-urls={peer_url}",
        "--quota-backend-bytes=8589934592", f"--snapshot-count={SNAPSHOT_COUNT}",
    ], stderr=subprocess.DEVNULL)
    wait_until(lambda: bool(call_etcd(port, "kv/put", make_put("ready", 0))), "etcd is ready",
               timeout=900, ignored=(OSError, ValueError))
    return process


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"))
    arguments = parser.parse_args()
    server_count = max(2, arguments.accounts // ACCOUNTS_PER_SERVER)
    ports = PortRange()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        process = start_etcd(Path(name), ports.base)
        try:
            with multiprocessing.Pool(8) as pool:
                pool.map(partial(write_accounts, ports.base, server_count),
                         range(0, arguments.accounts, ACCOUNTS_PER_TRANSACTION))
                # As in a running fleet, the restart must not replay the accounts' creation.
                pool.map(partial(write_registration, ports.base), range(2 * SNAPSHOT_COUNT))
            size = int(call_etcd(ports.base, "maintenance/status", {})["dbSize"])
            print(f"database_mb {size / 1e6:.0f}")
            for _ in range(3):
                process.kill()
                process.wait()
                start_time = time.monotonic()
                process = start_etcd(Path(name), ports.base)
                print(f"restart_seconds {time.monotonic() - start_time:.1f} "
                      f"cpu_seconds {get_cpu_seconds(process.pid):.1f} "
                      f"heap_mib {get_anonymous_mebibytes(process.pid):.0f}", flush=True)
        finally:
            process.kill()
            process.wait()


if __name__ == "__main__":
    main()
