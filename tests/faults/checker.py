"""Checks one account's history against its data and change logs."""

import bisect
import itertools
from collections import Counter, defaultdict
from dataclasses import replace
from typing import Any, Iterator

from faults.history import COUNTER_COUNT, AccountState, Operation, Outcome

PRIMARY_KEYS = {"counters": "id", "events": "token"}


def find_violations(history: list[Operation], state: AccountState) -> list[str]:
    """Each message starts with the promise that it concerns."""
    writes = {operation.token: operation for operation in history if operation.token}
    reads = [
        operation for operation in history
        if not operation.token and operation.outcome is Outcome.OK
    ]
    commits = index_commits(state)
    committed = [add_logged_counter(writes[token], commits) for token in commits if token in writes]
    return [
        *check_durability(writes, commits),
        *check_log_replay(state),
        *check_commit_order(committed, commits),
        *check_single_writer(committed, commits),
        *check_reads(reads, committed),
        *check_atomicity(committed, commits, reads),
    ]


def index_commits(state: AccountState) -> dict[str, list[tuple[str, Any]]]:
    """Maps each logged token to the (database, log line) pairs that insert it."""
    commits = defaultdict(list)
    for database, lines in state.logs.items():
        for line in lines:
            for change in line.get("changes", []):
                if change["table"] == "events":
                    commits[change["after"]["token"]].append((database, line))
    return dict(commits)


def add_logged_counter(operation: Operation, commits) -> Operation:
    """A client that has lost the reply of a stored program does not know the counter's value."""
    if operation.counters or operation.outcome is not Outcome.UNKNOWN:
        return operation
    rows = [change["after"] for change in commits[operation.token][0][1]["changes"]]
    return replace(operation, counters={
        int(row["counter"]): int(row["value"]) for row in rows if row.get("counter") is not None})


def get_sequence(commits, operation: Operation) -> int:
    return commits[operation.token][0][1]["sequence"]


def check_durability(writes, commits) -> Iterator[str]:
    """check_log_replay extends these findings from the logs to the data."""
    for token, operation in writes.items():
        if operation.outcome is Outcome.OK and token not in commits:
            yield f"P1: an acknowledged write is in no change log: {operation}"
    for token, entries in commits.items():
        if token not in writes or writes[token].outcome is Outcome.FAILED:
            yield f"P1: an uncommitted write is in a change log: {writes.get(token, token)}"
        if max(Counter(database for database, _ in entries).values()) > 1:
            yield f"P1: a write is logged twice: token={token}"


def check_log_replay(state: AccountState) -> Iterator[str]:
    sequences = Counter()
    for database, lines in state.logs.items():
        if [line["position"] for line in lines] != list(range(1, len(lines) + 1)):
            yield f"P2: positions are not 1, 2, 3, ...: database={database}"
        if any(left["sequence"] >= right["sequence"] for left, right in itertools.pairwise(lines)):
            yield f"P2: sequences do not ascend: database={database}"
        rows = defaultdict(dict)
        for line in lines:
            for change in line.get("changes", []):
                table = rows[change["table"]]
                key = change["after"][PRIMARY_KEYS[change["table"]]]
                if table.get(key) != change.get("before"):
                    yield f"P2: wrong before image: database={database} {line}"
                table[key] = change["after"]
        for name, actual in state.tables[database].items():
            if {row[PRIMARY_KEYS[name]]: row for row in actual} != rows[name]:
                yield f"P2: replay differs from the data: table={database}.{name}"
    pairs = {
        (line["sequence"], line["transaction_id"]) for line in itertools.chain(*state.logs.values())
    }
    sequences.update(sequence for sequence, _ in pairs)
    if max(sequences.values(), default=1) > 1:
        yield f"P2: transactions share a sequence: {sequences.most_common(1)}"


class PrefixMaximum:
    """The highest value among the (time, value) pairs before a given time."""

    def __init__(self, pairs: list[tuple[float, int]]) -> None:
        pairs = sorted(pairs)
        self._times = [time for time, _ in pairs]
        self._maxima = [0, *itertools.accumulate((value for _, value in pairs), max)]

    def get_maximum_before(self, time: float) -> int:
        return self._maxima[bisect.bisect_left(self._times, time)]


def check_commit_order(committed: list[Operation], commits) -> Iterator[str]:
    acknowledged = PrefixMaximum([
        (operation.end, get_sequence(commits, operation))
        for operation in committed if operation.outcome is Outcome.OK
    ])
    for operation in committed:
        if get_sequence(commits, operation) <= acknowledged.get_maximum_before(operation.start):
            yield f"P2: a write is logged before one that was acknowledged earlier: {operation}"


def check_single_writer(committed: list[Operation], commits) -> Iterator[str]:
    """Two servers that accept writes would hand out the same counter value."""
    last_values = Counter()
    for operation in sorted(committed, key=lambda operation: get_sequence(commits, operation)):
        for counter, value in operation.counters.items():
            if value != last_values[counter] + 1:
                yield f"P3: an increment does not follow value={last_values[counter]}: {operation}"
            last_values[counter] = value


def check_reads(reads: list[Operation], committed: list[Operation]) -> Iterator[str]:
    observers = reads + [operation for operation in committed if operation.outcome is Outcome.OK]
    for counter in range(COUNTER_COUNT):
        observed = PrefixMaximum([
            (operation.end, operation.counters.get(counter, 0)) for operation in observers
        ])
        started = PrefixMaximum([
            (operation.start, operation.counters.get(counter, 0)) for operation in committed
        ])
        for read in reads:
            minimum = observed.get_maximum_before(read.start)
            if read.counters.get(counter, -1) < minimum:
                yield f"P4: stale read: counter={counter} expected_minimum={minimum} {read}"
            elif read.counters[counter] > started.get_maximum_before(read.end):
                yield f"P1: a read saw an uncommitted value: counter={counter} {read}"


def check_atomicity(committed: list[Operation], commits, reads: list[Operation]) -> Iterator[str]:
    for operation in committed:
        expected = sorted(operation.databases)
        entries = commits[operation.token]
        if (
            sorted(database for database, _ in entries) != expected
            or any(sorted(line["databases"]) != expected for _, line in entries)
            or len({(line["sequence"], line["transaction_id"]) for _, line in entries}) != 1
        ):
            yield f"P5: a transaction is not one commit in each of its logs: {operation}"
    for read in reads:
        if any(read.counters[counter] != value for counter, value in read.ledger_counters.items()):
            yield f"P5: a snapshot holds part of a transaction: {read}"
