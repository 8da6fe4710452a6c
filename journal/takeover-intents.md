# Takeover intents

## Problem

A restarted standby may come from an old image of its disk, so it takes over only after a comparison with the owner. [Paced takeovers](waiting-clients.md) of 26,220 idle accounts
last 44 s, and [a restart in that time](bugs/standby_restart_interrupts_paced_takeovers.md) left the rest without an owner.

## Invariant

If a disk holds an intent for revision R of an account's record, and the directory still holds R, then that disk's copy has every committed record.

1. A standby adds an intent only while it is current, after it has closed its feed. A moving account gets none, since a hand-over changes the owner within one revision.
2. It accepts no feed under R afterwards. If the owner returns, it first confirms the record, as every restarted process does. So no commit completes under R, and any image that has the intent has all commits.
3. The next process replaces its confirmation by the takeover, a compare-and-swap on R. Any other change of the record ends the inherited intent, because the earlier process may still run, and is free under a later revision.
4. An old copy of etcd's files could show R again. An intent is therefore inherited only from the direct predecessor, and only if it, that process's registration and the directory have one Raft term.
   A disk that is known to be rolled back, or whose files were copied while they were open, inherits nothing.

The first paced takeover from a lost owner makes one task visit all accounts of that owner that are at least as urgent, and write the file `takeover_intents` once.
That needs an owner that refuses connections or has been silent for the delay of idle accounts, and [a successful write to etcd](bugs/takeover_intents_block_returning_owner.md).
Accounts in use neither get an intent nor wait for it. A failed write only loses the intents. Release 0.4.0 ignores the file, and follows rule 2 by its confirmation.

## Options

| Option | Result |
|---|---|
| One write to etcd with the standby's WAL position | Not built. It also needs the list of current copies, and a second write before a returning owner may attach. The record's revision already does the work of both writes. |
| Each account adds its intent when it decides to take over | Built first: 19 of 20 accounts had none. The scheduler runs no idle account while the window of requests is full, so `ActorScheduler::run_message()` now passes that limit. |
| Every paced takeover waits for a periodic collection | The pauses let the failure detector's verdict lapse, and `DensityTest.AccountsWithClientsFailOverBeforeIdleOnes` failed. Only an account without an intent waits now. |

## Checks

The model check loses a commit without rule 2 or the comparison of revisions, and gives a stale read without the second half of rule 3. `SecondCrashTest` cuts the power at each step, and restores an image with withdrawn intents.
The simulator's directory has no terms, so `tests/integration/test_idle_takeover.py` checks rule 4 on real processes.

## Cost and limits

- An owner that returns during the takeovers waits for one write of each remaining record, as after a restart of its standby. If etcd fails in just that time, [those accounts wait for it](bugs/takeover_intents_block_returning_owner.md).
- The window is now the time until the file is written: 0.1 s after the first takeover is decided, a write to etcd, and the visit. That was not measured with thousands of accounts.
- A restart of both the standby and etcd still needs `account recover --lost-server`, and so does an account with a move or a witness.
