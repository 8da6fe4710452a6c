# History after the switch

## Problem

The standard move copied 341 MB of tables and as much again of change logs before it switched. The
destination needs no old change log in order to serve. History must stay readable, and must never be on
fewer disks than before the move.

## Options

| Option | Verdict |
|---|---|
| The source pushes the logs after the switch | Its feed ends at the switch, and it may fail. The state machine would need a state for a former owner that still sends. |
| Readers ask the former owner | Every reader needs a remote path, and the source can never be deleted. |
| Defer only closed segments | Each of the standard account's 40 databases has about 8 MB of history, which is one open segment. |
| **The destination pulls** | Chosen. It depends on no role, so cutovers, failovers and further moves need no new case. |

## Design

- The engine's manifest lists every file, as before. A file counts as missing while the copy has a
  `history-sources` file, the file's commits precede the snapshot, and it is absent. It gets its name by a
  rename after its check and sync, so there is no list to keep consistent.
- Segments from before the snapshot are not extended. Otherwise the fetch and a flush would write one
  file, and a failed sync of either could lose the other's pages.
- A request names a database and an offset in its log, not a file. Offsets are equal in all copies, while
  segment boundaries are not. So the standby can supply the history too.
- Sources are named by copy identifier. Any copy of the account would be simpler, but after a forced
  recovery a retired copy can hold other commits at the same offsets.
- A retired copy is deleted only after the owner and the standby have reported a complete history.

## Mistakes on the way

- The first version sent the files from handler to caller on the bulk lane, which paces only the other
  direction. On a slow link that would have delayed heartbeats. Pacing both directions of one connection can
  deadlock, because receipts queue behind paced data, so there is a second lane.
- `drain` ignored retired copies. With one copy, an operator could have wiped the only history.
- **The first version lost history**, which a fault test found with process kills alone. It deleted a retired copy
  that had answered "not received" for all missing files. In a chain of moves A, B, C, copy B answered so, then
  received the file from A, which was deleted, and then B was deleted on its old answer. No answer is remembered now.
- Seeds 262, 82107 and 92540 moved an account that had lost its standby. It then looked redundant while its history
  was on one disk, and that disk failed. Such moves now send the history first, and `status` shows a copy that is fetching.

## Checks

`tests/simulator/tests/history_fetch_test.cpp` scripts power losses, the loss of each server, a second move,
retention and damage. Three quarters of the random scenarios defer all history. Two planted defects, deleting
the source early and renaming before the sync, fail at seeds 12 and 16.

## Limits

- With one copy, a source that is lost for good before the fetch ends takes that history with it. Before, its
  loss at that moment took the whole account.
- Dropping an account deletes its retired copies at once. If that happens during a fetch, `undrop` may lack history.
- A carried transaction whose snapshot is older than the copy waits for the segments that it needs.
