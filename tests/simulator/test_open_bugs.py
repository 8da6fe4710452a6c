"""Open bugs that only the simulator shows."""

import subprocess

import pytest

from harness import get_build_directory


def expect_failure(test_name, record_name):
    return pytest.param(test_name, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason=f"journal/bugs/{record_name}.md"))


@pytest.mark.parametrize("test_name", [
    expect_failure("ImageDuringThePromotionByASlowDiskLosesNoCommit",
                   "image_during_slow_owners_promotion_loses_commits"),
    expect_failure("OriginalWithStoppedClocksDoesNotServeBesideItsClone",
                   "paused_original_serves_beside_its_clone"),
    expect_failure("UnacknowledgedCommitOfTheOriginalDoesNotStopItsClone",
                   "unacknowledged_commit_of_original_stops_clone"),
    expect_failure("OwnerReturnsAfterTheDirectoryHasFailedDuringTheTakeovers",
                   "takeover_intents_block_returning_owner"),
])
def test_disabled_simulator_test_passes(test_name):
    result = subprocess.run([
        get_build_directory() / "simulator_test", "--gtest_also_run_disabled_tests",
        f"--gtest_filter=*.DISABLED_{test_name}",
    ])
    if result.returncode != 1:  # A crash is not the expected failure.
        result.check_returncode()
    assert result.returncode == 0
