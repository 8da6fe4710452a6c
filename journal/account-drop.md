# Dropping an account with a grace period

`account drop` deleted all copies at once, so one mistyped name lost a customer's data.

## Invariants

1. An account gets a tombstone only from `--purge`, or after its owners have measured its whole grace period on monotonic clocks.
2. Until then it has exactly one record, and keeps its copies as any other account does.
3. A dropped account holds no name that an account or a login can have, and accepts no session.
4. An undrop takes only free names, and no expiry follows an acknowledged one.

## Options

These were compared by reading the code; only the last was built.

| Option | Verdict |
|---|---|
| Write a snapshot and delete the account | One copy on one disk, which a drain does not move |
| Flag the record | The name stays taken, but documented repairs reuse it |
| Rename the record to `NAME~ID` | Chosen. Failovers, drains and rebuilds treat it as an ordinary account. |

The owner renames the record in one compare-and-swap, which also writes `names/ID` for servers that know only an earlier
name. A login key is valid only while its account has the name in it, so that write frees all logins. An undrop includes
the conditions of a creation, and saves the copy's label before it replies, so that a rebuild does not revert it.

The record holds the remaining time. The owner subtracts what it has measured every hour, conditional on the value that it
started from. Downtime and a change of the owner therefore only prolong the period.
