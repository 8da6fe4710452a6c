"""The move benchmark runs under a host's conditions, and its network enforces them."""

import json
import os
import shutil
import subprocess
import sys

import pytest

from harness.commands import REPOSITORY


@pytest.mark.skipif(os.geteuid() != 0, reason="a network namespace requires root")
def test_old_cold_account_on_a_limited_link(tmp_path):
    output = subprocess.check_output([
        "unshare", "--net", REPOSITORY / "bench/run", "move", "--directory", tmp_path, "--json",
        "--moves=1", "--repeats=1", "--scale=0.02", "--cpus=2", "--mover-megabytes=1000",
        "--real-network", "--link-megabits=300", "--round-trip-ms=1", "--history-ratio=1.3",
        "--cold", "--working-set-megabytes=500", '--set=storage.min_free_space="32MiB"'])
    figures = json.loads(output)["results"]["tenantdb"][0]
    assert figures["round_trip_ms"] >= 1
    # The copy is compressed, which saves less than half of these rows.
    assert figures["link_percent"] < 200
    assert figures["history_mb"] >= 1.3 * figures["table_mb"]
    assert 1 <= figures["longest_service_max_ms"] <= figures["stall_max_ms"]
    assert figures["read_p99_after_switch_ms"] >= 1


@pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("perf"), reason="requires root and perf")
def test_breakdown_beside_busy_processes(tmp_path):
    path = tmp_path / "moves.json"
    subprocess.check_output([
        REPOSITORY / "bench/run", "move", "--directory", tmp_path, "--breakdown", path,
        "--moves=2", "--repeats=1", "--scale=0.02", "--cpus=2", "--busy-processes=1",
        '--set=storage.min_free_space="32MiB"'])
    for move in json.loads(path.read_text())["moves"]:
        assert move["phase_ms"]["send"] > 0
        assert max(move["phase_wait_ms"].values()) >= move["stall_ms"]
        assert move["shares"]["s0_no_move"]["other"] > 0
    output = subprocess.check_output(
        [sys.executable, REPOSITORY / "bench/time_table.py", path], text=True,
        env=os.environ | {"PYTHONPATH": str(REPOSITORY / "tests")})
    assert "moves=2" in output
