"""Each restore of a random history equals the recorded state, or is an explained refusal.

TENANTDB_RESTORE_SEEDS=FIRST-LAST selects other seeds, with longer histories.
"""

import os
import random
from contextlib import closing

import pytest

from harness.s3_proxy import FailingProxy
from harness.s3_server import S3Server
from restores.history import ALL_KINDS, History
from restores.model import Model, ModelAccount, RestoreResult
from restores.stores import DirectoryStore, S3Store

FIRST_SEED, LAST_SEED = map(int, os.environ.get("TENANTDB_RESTORE_SEEDS", "1-1").split("-"))
OPERATION_COUNT, DAMAGE_COUNT = (54, 4) if "TENANTDB_RESTORE_SEEDS" in os.environ else (27, 1)


@pytest.fixture
def make_store(request, tmp_path, monkeypatch, seed):
    if request.param == "directory":
        yield lambda name: DirectoryStore(tmp_path / name)
        return
    with closing(S3Server(tmp_path / "s3")) as server, \
            closing(FailingProxy(server.port, failure_rate=0.03, seed=seed)) as proxy:
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{proxy.server_port}")
        yield lambda name: S3Store(server, name)
        assert proxy.fault_counts


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
@pytest.mark.parametrize("make_store", ["directory", "s3"], indirect=True)
def test_restores_equal_the_recorded_states(make_cluster, make_store, tmp_path, seed):
    generator = random.Random(seed)
    store, settings = make_store("first"), {}
    if isinstance(store, S3Store):
        (tmp_path / "key").write_text(generator.randbytes(32).hex())
        settings["archive.encryption_key_file"] = str(tmp_path / "key")

    first = History(make_cluster, store, settings, generator)
    first.run_operations(OPERATION_COUNT)
    first.wait_until_archived()
    first.check_restore(first.choose_checkpoint())
    first.stop_cluster()

    second = History(make_cluster, make_store("second"), settings, generator)
    second.restore_from(first, first.choose_checkpoint())
    second.run_operations(OPERATION_COUNT // 2)
    second.stop_cluster()
    for history in (first, second):
        assert not history.check_restore(None), "the cluster has replaced its damaged objects"
        for _ in range(DAMAGE_COUNT):
            history.damage_stored_object()
            history.check_restore(generator.choice([None, history.choose_checkpoint()]))
    print(dict(first.counts + second.counts))


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
@pytest.mark.parametrize("make_store", ["directory", "s3"], indirect=True)
def test_check_reports_or_repairs_each_missing_object(make_cluster, make_store, seed):
    generator = random.Random(seed)
    # No object expires or leaves with its pack, and each report outlasts a slow poll.
    history = History(make_cluster, make_store("first"), {}, generator, {
        "change_log.retention_age": "1h", "archive.pack_age": "1h", "archive.check_interval": "2s"})
    for _ in range(2):
        history.prepare_all_kinds()
    for kind in generator.sample(ALL_KINDS, len(ALL_KINDS)):
        history.delete_live_object(kind)
    history.stop_cluster()
    assert not history.check_restore(None), "the cluster has replaced its missing objects"
    print(dict(history.counts))


ROWS = {1: "value"}


@pytest.mark.parametrize("result, changes, violation", [
    (RestoreResult({"acme": ROWS}, {"acme": ["new"]}), {}, None),
    (RestoreResult({"acme": {}}, {"acme": ["new"]}), {}, "wrong rows"),
    (RestoreResult({"acme": ROWS}, {"acme": ["old"]}), {}, "wrong passwords"),
    (RestoreResult({"acme": ROWS}, {"acme": ["new"]}), {"is_purged": True}, "unexpected account"),
    (RestoreResult({"acme": ROWS}, {"acme": ["new"]}), {"erasure_start_time": 2}, "erased"),
    (RestoreResult(), {"has_damaged_object": True}, "omitted"),
    (RestoreResult(problems=["account=acme: lost"], exit_code=1), {}, "unexplained refusal"),
    (RestoreResult(problems=["account=acme: lost"]), {"has_damaged_object": True}, "exit_code"),
    (RestoreResult(problems=["account=acme: lost"], exit_code=1), {"has_damaged_object": True},
     None)])
def test_checker_finds_each_violation(result, changes, violation):
    model = Model([ModelAccount("acme", "1", ["old", "new"], ROWS)])
    model.record_checkpoint(1)
    vars(model.accounts[0]).update(changes)
    violations = model.find_violations(model.checkpoints[0], result, is_expired=False)
    assert [text.startswith(violation) for text in violations] == ([True] if violation else [])
