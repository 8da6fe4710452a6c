"""Labels, and accounts that require them."""

import pytest

from harness import Account, Cluster, CommandError, run_tenantdb, wait_until
from harness.archive import damage_object, restore_all, wait_until_archived
from harness.writers import create_counter_account, keep_counting

EUROPE = {"s1", "s2", "s3"}


def make_labeled_cluster(make_cluster, labeled_servers=EUROPE, **options) -> Cluster:
    cluster = make_cluster(server_count=5, start=False, **options)
    for server in cluster.servers:
        region = "eu" if server.name in labeled_servers else "us"
        server.configure({"labels": [f"region={region}"]})
    cluster.start()
    return cluster


def get_placement(account: Account):
    return account.cluster.run_json("account", "show", account.name, "--placement")


def wait_for_copies_within(account: Account, servers: set[str]) -> None:
    def is_placed() -> bool:
        copies = get_placement(account)["copies"]
        return len(copies) == 2 and set(copies) <= servers

    wait_until(is_placed, f"both copies are on {servers}")


def test_rule_binds_moves_repairs_witnesses_and_drains(make_cluster):
    cluster = make_labeled_cluster(
        make_cluster, gateway_count=1, settings={"replication.rebuild_delay": "2s"})
    account = create_counter_account(cluster, "s0")
    with pytest.raises(CommandError, match="too few servers"):
        cluster.run("account", "placement", account.name, "--require", "region=asia")
    with pytest.raises(CommandError, match="expected KEY=VALUE"):
        cluster.run("account", "placement", account.name, "--require", "eu")
    with keep_counting([account]):
        cluster.run("account", "placement", account.name, "--require", "region=eu")
        wait_for_copies_within(account, EUROPE)
        with pytest.raises(CommandError, match="lacks a label"):
            account.move_to("s4")
        owner, standby = get_placement(account)["copies"]
        [spare] = EUROPE - {owner, standby}
        with pytest.raises(CommandError, match="too few servers"):
            cluster.run("drain", standby, spare)
        cluster.get_server(standby).kill()
        wait_for_copies_within(account, {owner, spare})
        assert f"witness={spare}" in cluster.get_server(owner).read_log()
        cluster.get_server(spare).kill()
        wait_until(lambda: get_placement(account)["commits_alone"], "no witness is allowed")
        cluster.run("account", "placement", account.name, "--anywhere")
        wait_for_copies_within(account, {owner, "s0", "s4"})


def test_violated_rule_shows_in_status(make_cluster):
    cluster = make_labeled_cluster(make_cluster, labeled_servers={"s1", "s2"})
    account = create_counter_account(cluster, "s1", "--require", "region=eu")
    assert get_placement(account)["copies"] == ["s1", "s2"]
    cluster.run("status", "--check")
    cluster.servers[1].kill()
    wait_until(lambda: get_placement(account)["copies"] == ["s2"])
    cluster.servers[2].configure({"labels": []})
    cluster.servers[2].restart()
    wait_until(lambda: "required_labels=[region=eu]" in cluster.run("status").stdout)
    cluster.servers[0].configure({"labels": ["region=eu"]})
    cluster.servers[0].restart()
    cluster.servers[1].start()
    wait_for_copies_within(account, {"s0", "s1"})
    wait_until(lambda: cluster.run("status", "--check"), ignored=(CommandError,))


def test_rule_binds_creations_and_restores(make_cluster, tmp_path):
    cluster = make_labeled_cluster(make_cluster, labeled_servers={"s3", "s4"})
    with pytest.raises(CommandError, match="lacks a label"):
        create_counter_account(cluster, "s0", "--require", "region=eu")
    cluster.run("account", "create", "shop", "--require", "region=eu", "--password", "secret")
    cluster.run("snapshot", "create", "shop", "--output", tmp_path / "snapshot")
    cluster.run("restore", "copy", "--from-account", "shop")
    cluster.run("account", "drop", "shop", "--purge")
    cluster.run("restore", "shop", "--snapshot", tmp_path / "snapshot")
    for name in ("shop", "copy"):
        wait_for_copies_within(Account(cluster, name, "secret"), {"s3", "s4"})
    cluster.run("rebalance")
    for row in cluster.run_json("account", "list")["accounts"]:
        assert set(row["copies"]) <= {"s3", "s4"}
    wait_until_archived(cluster)
    cluster.stop()
    other_cluster = make_labeled_cluster(make_cluster, labeled_servers={"s0", "s1"})
    restore_all(other_cluster, f"file://{cluster.directory}/archive")
    for name in ("shop", "copy"):
        account = Account(other_cluster, name, "secret")
        assert get_placement(account)["required_labels"] == ["region=eu"]
        wait_for_copies_within(account, {"s0", "s1"})


def test_damaged_rule_in_a_new_archive_fails_only_its_account(make_cluster, tmp_path):
    cluster = make_labeled_cluster(make_cluster)
    for name in ("shop", "blog"):
        cluster.run("account", "create", name, "--require", "region=eu", "--password", "secret")
    cluster.run("account", "placement", "blog", "--anywhere")
    cluster.stop()
    url = f"file://{tmp_path}"
    for server in cluster.servers:
        server.configure({"archive.url": url})
    cluster.start()
    wait_until_archived(cluster)
    cluster.stop()
    [rule_path] = tmp_path.glob("accounts/*/placement-*")
    damage_object(rule_path)
    other_cluster = make_cluster(server_count=2)
    with pytest.raises(CommandError, match="account=shop: .*--ignore-damaged-placement"):
        other_cluster.run("restore", "--all", "--archive", url)
    other_cluster.run("account", "show", "blog")
    other_cluster.run("restore", "--all", "--archive", url, "--ignore-damaged-placement")
    other_cluster.run("account", "show", "shop")


def test_invalid_label_is_refused_with_its_setting(make_cluster):
    server = make_cluster(server_count=1, start=False).servers[0]
    server.configure({"labels": ["region = eu"]})
    with pytest.raises(CommandError, match="labels.*label key"):
        run_tenantdb("server", "--config", server.configuration_path, "--check")
