"""Open bugs that only the model check shows."""

import subprocess

import pytest

from harness import get_build_directory


@pytest.mark.xfail(strict=True, raises=subprocess.CalledProcessError,
                   reason="journal/bugs/image_after_delayed_takeover.md")
def test_image_after_a_delayed_write_loses_nothing():
    subprocess.run([
        get_build_directory() / "model_test", "--gtest_also_run_disabled_tests",
        "--gtest_filter=*ImageAfterADelayedWriteLosesNothing",
    ], check=True)
