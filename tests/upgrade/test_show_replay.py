"""Replays of SHOW statements between 0.4.0, which is $OLD_TENANTDB, and this release."""

import pytest

from harness.shop import kill_owner, open_session
from harness.sql import get_error_number
from upgrade.test_rolling_upgrade import create_mixed_shop, pytestmark  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/show_warnings_fails_replay_between_releases.md")
@pytest.mark.parametrize("upgraded_index", [0, 1], ids=["old_standby", "old_owner"])
@pytest.mark.parametrize("text", ["SHOW WARNINGS", "SHOW INDEX FROM stock"])
def test_show_survives_a_failover_between_versions(make_cluster, monkeypatch, upgraded_index, text):
    account = create_mixed_shop(make_cluster, monkeypatch, upgraded_index)
    connection = open_session(account, "BEGIN", "INSERT INTO orders VALUES ()", text)
    kill_owner(account)
    assert get_error_number(connection, "COMMIT") is None
