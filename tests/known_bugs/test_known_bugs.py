"""Runs the reproducer of each open bug. journal/bugs/ has a file of the same name for each."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness import get_build_directory

SCRIPTS = [path for path in sorted(Path(__file__).parent.glob("*.py")) if path != Path(__file__)]
# Above the range of harness.ports.
FIRST_PORT = 21000
PORTS_PER_SCRIPT = 200


@pytest.mark.xfail(strict=False, reason="an open bug; most depend on timing")
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_reproducer_passes(script):
    if "OLD_TENANTDB" in script.read_text() and "OLD_TENANTDB" not in os.environ:
        pytest.skip("OLD_TENANTDB must name a build of f901cce")
    subprocess.run([sys.executable, script], check=True, env=os.environ | {
        "TENANTDB": str(get_build_directory() / "tenantdb"),
        "BASE_PORT": str(FIRST_PORT + PORTS_PER_SCRIPT * SCRIPTS.index(script)),
    })
