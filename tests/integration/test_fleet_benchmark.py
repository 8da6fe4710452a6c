"""A small run of bench/fleet.py."""

import json
import os
import subprocess
import sys
from pathlib import Path

from harness.commands import REPOSITORY


def test_continuous_moves_between_six_servers_cause_no_client_error(tmp_path: Path) -> None:
    report = json.loads(subprocess.check_output(
        [
            sys.executable, REPOSITORY / "bench/fleet.py", "--directory", tmp_path, "--servers=6",
            "--accounts=12", "--idle-accounts=6", "--databases=2", "--rate=200",
            "--connections=24", "--moves=3", "--seconds=3",
        ],
        env=os.environ | {"PYTHONPATH": str(REPOSITORY / "tests")},
    ))
    assert (report["client_errors"], report["move_failures"]) == ({}, {})
    assert report["move_count"] > 0 and report["commits_per_second"] > 0
    assert report["stall_ms"]["max"] > 0 and report["visit_count"] > 0
    assert report["etcd"]["request_count"] > report["etcd"]["write_count"] > 0
