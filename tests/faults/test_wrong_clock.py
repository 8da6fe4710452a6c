"""The command line's clock is ahead of the servers', so every registration looks out of date."""

import pytest

from harness.commands import get_build_directory


@pytest.fixture
def cluster(make_cluster, monkeypatch):
    cluster = make_cluster(server_count=3)
    cluster.create_account("shop", server="s0")
    monkeypatch.setenv("LD_PRELOAD", str(get_build_directory() / "libtenantdb-clock-offset.so"))
    return cluster


def test_drain_finds_another_server(cluster):
    assert cluster.run_json("drain", "s0")["state"] == "drained"


def test_account_creation_finds_a_server(cluster):
    cluster.create_account("blog").execute("CREATE DATABASE blog")
