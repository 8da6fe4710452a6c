"""Runs random operations on a cluster, records its states, and checks restores against them."""

import json
import random
import re
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime, timezone

import pymysql
from pymysql.constants import ER

from harness import Account, CommandError, wait_until
from harness.archive import read_problems
from restores.model import Checkpoint, Model, ModelAccount, RestoreResult

RETENTION_SECONDS = 8
CHECK_INTERVAL_SECONDS = 1
NAMES = ["alpha", "beta", "gamma", "delta", "epsilon"]
# Each 27 consecutive operations are a permutation of these.
OPERATION_COUNTS = {
    "commit_rows": 10, "change_password": 2, "create_account": 2, "move_account": 3,
    "fail_over": 1, "discard_log": 1, "erase_history": 1, "drop_account": 2, "undrop_account": 3,
    "purge_account": 1, "damage_live_object": 1}
# A damaged object of these kinds is in the report of the next check.
CHECKED_KINDS = ("commits", "snapshot", "part", "pack", "logins")
ALL_KINDS = (*CHECKED_KINDS, "name")


def get_kind(key):
    return key.rpartition("/")[2].partition("-")[0]


def parse_fields(key):
    return [int(field, 16) for field in key.rpartition("/")[2].split("-")[1:]]


def is_redundant(key, keys):
    """Whether `key` is a segment that another one overlaps, or a part without a manifest."""
    fields, directory = parse_fields(key), key.rpartition("/")[0]
    if get_kind(key) == "part":
        return not any(parse_fields(other)[6] == fields[2] for other in keys
                       if other.startswith(f"{directory}/snapshot-"))
    return get_kind(key) == "commits" and any(
        parse_fields(other)[4] < fields[0] and fields[4] < parse_fields(other)[0]
        for other in keys if other.startswith(f"{directory}/commits-") and other != key)


def is_in_damaged_snapshot(key, keys):
    """Whether `key` is the manifest of a snapshot that lacks a part."""
    return get_kind(key) == "snapshot" and parse_fields(key)[7] != sum(
        get_kind(other) == "part" and parse_fields(other)[2] == parse_fields(key)[6]
        for other in keys)


def is_replaced(key, keys):
    """Whether other objects have the commits or login changes of the deleted object `key`."""
    kind, fields, directory = get_kind(key), parse_fields(key), key.rpartition("/")[0]
    others = [parse_fields(other) for other in keys if other.startswith(f"{directory}/{kind}-")]
    if kind == "commits":
        return all(any(other[4] < sequence <= other[0] for other in others)
                   for sequence in range(fields[4] + 1, fields[0] + 1))
    return kind == "logins" and all(any(other[1] <= sequence <= other[2] for other in others)
                                    for sequence in fields[1:])


class History:
    def __init__(self, make_cluster, store, settings, generator: random.Random,
                 source_settings=None) -> None:
        """`settings` are for this cluster and for the targets of its restores."""
        self._make_cluster = make_cluster
        self._settings = settings
        self._random = generator
        self._stop_time = float("inf")
        self.store = store
        self.model = Model()
        self.counts: Counter[str] = Counter()
        self.cluster = make_cluster(server_count=3, settings=settings | {
            "archive.url": store.url, "archive.upload_interval": "100ms",
            "archive.pack_age": generator.choice(["500ms", "2s"]),
            "archive.segment_size": generator.choice(["4KiB", "64KiB"]),
            "archive.check_interval": f"{CHECK_INTERVAL_SECONDS}s", "change_log.min_age": "0s",
            "change_log.retention_age": f"{RETENTION_SECONDS}s"} | (source_settings or {}))

    def run_operations(self, count: int) -> None:
        while len(self._list_accounts()) < 2:
            self.create_account()
        cycle = list(Counter(OPERATION_COUNTS).elements())
        names = []
        while len(names) < count:
            names += self._random.sample(cycle, len(cycle))
        for name in names[:count]:
            if not self._list_accounts():
                name = "create_account"
            self.counts[name] += 1
            print(f"{time.time():.3f} {name}", end=" ")
            getattr(self, name)()
            print()
            self.model.record_checkpoint(time.time())

    def create_account(self) -> None:
        if name := self._choose_free_name():
            password = self._generate_password()
            self.cluster.create_account(name, self._random.choice(self.cluster.servers).name,
                                        password)
            account = ModelAccount(name, self._read_id(name), [password])
            self._execute(account, "CREATE DATABASE IF NOT EXISTS shop",
                          "CREATE TABLE IF NOT EXISTS shop.t (id INT PRIMARY KEY, v LONGTEXT)")
            self.model.accounts.append(account)

    def commit_rows(self) -> None:
        account = self._choose_account()
        for _ in range(self._random.randint(1, 4)):
            row_id = self._random.randrange(20)
            if account.rows.pop(row_id, None):
                self._execute(account, f"DELETE FROM shop.t WHERE id = {row_id}")
            else:
                value = self._random.randbytes(self._random.choice([8, 3000])).hex()
                self._execute(account, f"REPLACE INTO shop.t VALUES ({row_id}, '{value}')")
                account.rows[row_id] = value

    def change_password(self) -> None:
        account = self._choose_account()
        account.passwords.append(self._generate_password())
        self.cluster.run("account", "password", account.name, "--password", account.passwords[-1])

    def move_account(self) -> None:
        with self._choose_busy_account() as account:
            self._run_repeatable("move", account.name,
                                 "--to", self._random.choice(self.cluster.servers).name)

    def fail_over(self) -> None:
        self._run_repeatable("status", "--check")
        with self._choose_busy_account() as account:
            client = Account(self.cluster, account.name, "")
            server = self.cluster.get_server(client.get_owner())
            server.kill()
            wait_until(lambda: client.get_owner() != server.name, "the standby takes over")
        server.start()
        self._run_repeatable("status", "--check")

    def discard_log(self) -> None:
        with self._choose_busy_account() as account:
            self._run_repeatable("log", "discard", account.name, "--accept-history-loss")

    def erase_history(self) -> None:
        self.model.record_checkpoint(start_time := time.time())
        with self._choose_busy_account() as account:
            self._run_repeatable("log", "discard", account.name, "--archive",
                                 "--accept-history-loss")
        account.erasure_start_time, account.erasure_end_time = start_time, time.time()

    def drop_account(self) -> None:
        account = self._choose_account()
        account.name = self.cluster.run_json("account", "drop", account.name)["kept_as"]
        self.wait_until_archived()  # The archive dates a name by its upload.

    def undrop_account(self) -> None:
        if self._list_accounts(is_dropped=True) and (name := self._choose_free_name()):
            account = self._choose_account(is_dropped=True)
            self.cluster.run("account", "undrop", account.name, "--as", name)
            account.name = name
            self.wait_until_archived()

    def purge_account(self) -> None:
        account = self._choose_account(
            is_dropped=bool(self._list_accounts(is_dropped=True)) and self._random.random() < 0.5)
        self.cluster.run("account", "drop", account.name, "--purge")
        account.is_purged = True

    def damage_live_object(self) -> None:
        """Returns once `archive status --check` has reported the damage."""
        self.wait_until_archived()
        keys = self.store.list_keys()
        if not (key := self._choose_item([key for key in keys if get_kind(key) in CHECKED_KINDS
                                          and not is_redundant(key, keys)])):
            return
        poll_times = [time.monotonic()]
        self._corrupt_object(key)

        def poll_status():
            is_present = key in self.store.list_keys()
            result = self.cluster.run("archive", "status", "--check", check=False)
            poll_times.append(time.monotonic())
            # A report lasts until the next check, so a slow poll can miss it.
            is_slow = poll_times[-1] - poll_times[-3:][0] > CHECK_INTERVAL_SECONDS
            return ("damage_reported" if result.returncode != 0 and "damage" in result.stdout
                    else "damage_unobserved" if is_slow or not is_present else None)

        self.counts[wait_until(poll_status, f"the check reports {key}", 30)] += 1

    def prepare_all_kinds(self) -> None:
        """Makes the archive hold objects of each kind."""
        self.create_account()
        for operation in (self.commit_rows, self.change_password, self.drop_account,
                          self.undrop_account, self.move_account, self.commit_rows):
            operation()
        self.model.record_checkpoint(time.time())

    def delete_live_object(self, kind: str) -> None:
        """Returns once a check has reported or repaired the loss. Requires: nothing expires."""
        self.wait_until_archived()
        wait_until(lambda: not read_problems(self.cluster), "the earlier report has ended")
        keys = self.store.list_keys()
        key = self._choose_item([key for key in keys if get_kind(key) == kind
                                 and not is_redundant(key, keys)
                                 and not is_in_damaged_snapshot(key, keys)])
        assert key, f"the archive has no object of {kind=}"
        self._delete_object(key)

        def poll_status():
            result = self.cluster.run("archive", "status", "--check", check=False)
            if result.returncode != 0 and re.search("found damage|archive lacks", result.stdout):
                return "loss_reported"
            return is_replaced(key, self.store.list_keys()) and "loss_repaired"

        self.counts[wait_until(poll_status, f"the check reports or repairs {key}", 30)] += 1

    def stop_cluster(self) -> None:
        """Waits for states that attest all commits, since a loss of later ones looks like lag."""
        self.wait_until_archived()
        wait_until(lambda: "damage" not in read_problems(self.cluster), "the damage is repaired")
        for _ in range(2):  # The first new state may have been encoded earlier.
            keys = {key for key in self.store.list_keys() if get_kind(key) == "state"}
            wait_until(lambda: keys.isdisjoint(self.store.list_keys()), "the states are replaced")
        self.cluster.stop()
        self._stop_time = time.time()

    def damage_stored_object(self) -> None:
        keys = [key for key in self.store.list_keys() if get_kind(key) in ALL_KINDS]
        if key := self._choose_item(keys):
            self._random.choice([self._corrupt_object, self._delete_object])(key)

    def wait_until_archived(self) -> None:
        def is_archived():
            status = self.cluster.run_json("archive", "status")
            return status["lag_seconds"] == 0 and not status["pending_erasures"]
        wait_until(is_archived, "the archive has all commits and erasures")

    def choose_checkpoint(self) -> Checkpoint:
        """Prefers the retained ones."""
        retained = [checkpoint for checkpoint in self.model.checkpoints
                    if not self._is_expired(checkpoint)]
        is_retained = self._random.random() < 0.8
        return self._choose_item(retained if retained and is_retained else self.model.checkpoints)

    def check_restore(self, checkpoint: Checkpoint | None) -> list[str]:
        """Restores into a new cluster, by default the latest state. Returns the refusals."""
        target = self._make_cluster(server_count=1, settings=self._settings | {"archive.url": ""})
        result = self._restore_into(target, checkpoint, undrops=True)
        target.stop(force=True)
        return result.problems

    def restore_from(self, source: "History", checkpoint: Checkpoint) -> None:
        """Continues the accounts that `source` had at `checkpoint`."""
        names = source._restore_into(self.cluster, checkpoint, undrops=False).rows
        for account, (name, rows) in checkpoint.states.items():
            if name in names and not account.is_purged:
                self.model.accounts.append(
                    ModelAccount(name, self._read_id(name), list(account.passwords), dict(rows)))
        self.wait_until_archived()
        self.model.record_checkpoint(time.time())

    def _restore_into(self, target, checkpoint, undrops):
        """Only `undrops` checks the contents of dropped accounts."""
        options = [] if checkpoint is None else [
            "--to-time", datetime.fromtimestamp(checkpoint.time, timezone.utc).isoformat()]
        command = target.run("restore", "--all", "--archive", self.store.url, "--json", *options,
                             check=False)
        is_expired = checkpoint is not None and self._is_expired(checkpoint)
        checkpoint = checkpoint or Checkpoint(time.time(), self.model.checkpoints[-1].states)
        report = json.loads(command.stdout)
        print(f"restore to time={checkpoint.time:.3f} {is_expired=}: {report}")
        result = RestoreResult(problems=report["problems"], exit_code=command.returncode)
        states = {name: (account, rows) for account, (name, rows) in checkpoint.states.items()
                  if not account.is_purged}
        for index, name in enumerate(entry["name"] for entry in report["accounts"]):
            result.rows[name], result.valid_passwords[name] = {}, []
            if name not in states:
                continue
            (account, rows), login = states[name], name
            if "~" in name and not undrops:
                result.rows[name], result.valid_passwords[name] = rows, account.passwords[-1:]
                continue
            if "~" in name:
                target.run("account", "undrop", name, "--as", login := f"undropped{index}")
            for password in account.passwords:
                try:
                    Account(target, login, password).connect().close()
                    result.valid_passwords[name].append(password)
                except pymysql.OperationalError as error:
                    assert error.args[0] == ER.ACCESS_DENIED_ERROR
            for password in result.valid_passwords[name][:1]:
                result.rows[name] = dict(
                    Account(target, login, password).execute("SELECT id, v FROM shop.t"))
        self.counts.update(restored=len(result.rows), refused=len(result.problems))
        violations = self.model.find_violations(checkpoint, result, is_expired)
        assert not violations, violations
        return result

    def _is_expired(self, checkpoint):
        return checkpoint.time < min(time.time(), self._stop_time) - RETENTION_SECONDS

    def _list_accounts(self, is_dropped=False):
        return [account for account in self.model.accounts
                if not account.is_purged and account.is_dropped == is_dropped]

    def _choose_account(self, is_dropped=False):
        account = self._random.choice(self._list_accounts(is_dropped))
        print(f"name={account.name} id={account.id}", end=" ")
        return account

    @contextmanager
    def _choose_busy_account(self):
        """Half of the accounts commit until the context ends."""
        account, is_done = self._choose_account(), threading.Event()

        def commit_until_done():
            while not is_done.is_set():
                value = str(time.time())
                self._execute(account, f"REPLACE INTO shop.t VALUES (-1, '{value}')")
                account.rows[-1] = value
                self.model.record_checkpoint(time.time())

        with ThreadPoolExecutor() as pool:
            writer = pool.submit(commit_until_done if self._random.random() < 0.5 else is_done.wait)
            try:
                yield account
            finally:
                is_done.set()
            writer.result()

    def _choose_free_name(self):
        names = sorted(set(NAMES) - {account.name for account in self._list_accounts()})
        return self._random.choice(names) if names else None

    def _choose_item(self, items):
        """Draws once, so that the number of items does not change the later operations."""
        fraction = self._random.random()
        return items[int(fraction * len(items))] if items else None

    def _generate_password(self):
        return self._random.randbytes(8).hex()

    def _read_id(self, name):
        """No command prints it, but a snapshot's manifest has it."""
        path = self.cluster.directory / "snapshot"
        self._run_repeatable("snapshot", "create", name, "--output", path)
        account_id = int(re.search(rb'"account_id":(\d+)', path.read_bytes())[1])
        path.unlink()
        return f"{account_id:016x}"

    def _execute(self, account, *statements):
        """The statements are idempotent, since a takeover can end the connection."""
        client = Account(self.cluster, account.name, account.passwords[-1])
        wait_until(lambda: client.execute(*statements) is not None,
                   ignored=(pymysql.OperationalError,))

    def _run_repeatable(self, *arguments):
        wait_until(lambda: self.cluster.run(*arguments), ignored=(CommandError,))

    def _record_damage(self, key):
        print(f"damaged key={key}")
        self.model.has_damaged_pack |= get_kind(key) == "pack"
        for account in self.model.accounts:
            account.has_damaged_object |= key.startswith(f"accounts/{account.id}/")

    def _corrupt_object(self, key):
        self._record_damage(key)
        fraction = self._random.random()
        if contents := bytearray(self.store.read_object(key) or b""):
            contents[int(fraction * len(contents))] ^= 1
            self.store.overwrite_object(key, bytes(contents))

    def _delete_object(self, key):
        self._record_damage(key)
        self.store.delete_object(key)
