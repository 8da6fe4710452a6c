"""A short run of the fault test with each kind of fault."""

import os
import shutil
import subprocess
import sys

import pytest

from faults.injector import ALL_FAULTS, NETWORK_FAULTS, SINGLE_FAULTS
from harness.commands import REPOSITORY

PROCESS_FAULTS = [kind for kind in ALL_FAULTS if kind not in NETWORK_FAULTS]
MAX_LOG_LINE_COUNT = 300
MAX_OUTPUT_LENGTH = 8000


def run_fault_test(directory, kinds, *arguments):
    prefix = ["unshare", "--net"] if set(kinds) & set(NETWORK_FAULTS) else []
    if prefix and os.geteuid() != 0:
        pytest.skip("network faults require root")
    result = subprocess.run(
        [
            *prefix, sys.executable, "-m", "faults", directory / "run", *arguments,
            f"--faults={len(kinds)}", "--kinds", *kinds,
        ],
        cwd=REPOSITORY / "tests", stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
    )
    if result.returncode != 0:
        for path in sorted(directory.glob("run/cluster/s*/log")):
            print(f"--- {path}", *path.read_text().splitlines()[-MAX_LOG_LINE_COUNT:], sep="\n")
        # The message also appears in the summary at the end of the run.
        pytest.fail(result.stdout[-MAX_OUTPUT_LENGTH:], pytrace=False)


@pytest.mark.parametrize("copies", [1, 2])
@pytest.mark.parametrize("kinds", [PROCESS_FAULTS, NETWORK_FAULTS], ids=["process", "network"])
def test_promises_hold_under_faults(tmp_path, kinds, copies):
    run_fault_test(tmp_path, kinds, "--accounts=4", f"--copies={copies}", "--fault-seconds=2")


def test_stall_bound_holds_under_each_single_fault(tmp_path):
    """On a tmpfs, since the writes of other tests can delay a shared disk's sync for seconds."""
    if os.geteuid() != 0:
        pytest.skip("mounting requires root")
    (directory := tmp_path / "tmpfs").mkdir()
    subprocess.run(["mount", "--types=tmpfs", "tmpfs", directory], check=True)
    try:
        run_fault_test(directory, [*SINGLE_FAULTS, "stop_etcd"], "--accounts=2", "--max-stall=2")
    finally:
        for path in directory.glob("run/cluster/*/log"):
            shutil.copy(path, tmp_path / f"{path.parent.name}.log")
        subprocess.run(["umount", "--lazy", directory], check=True)
