"""A short run of the fault test with each kind of fault."""

import os
import subprocess
import sys

import pytest

from faults.injector import ALL_FAULTS, NETWORK_FAULTS
from harness.commands import REPOSITORY

PROCESS_FAULTS = [kind for kind in ALL_FAULTS if kind not in NETWORK_FAULTS]


@pytest.mark.parametrize("copies", [1, 2])
@pytest.mark.parametrize("kinds", [PROCESS_FAULTS, NETWORK_FAULTS], ids=["process", "network"])
def test_promises_hold_under_faults(tmp_path, kinds, copies):
    prefix = ["unshare", "--net"] if kinds == NETWORK_FAULTS else []
    if prefix and os.geteuid() != 0:
        pytest.skip("network faults require root")
    subprocess.run(
        [
            *prefix, sys.executable, "-m", "faults", tmp_path / "run", f"--copies={copies}",
            "--accounts=4", f"--faults={len(kinds)}", "--fault-seconds=2", "--kinds", *kinds,
        ],
        cwd=REPOSITORY / "tests", check=True,
    )
