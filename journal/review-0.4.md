# Review of the last changes of 0.4.0

These changes landed without an independent reader. Each diff was then read with the code around it.
The runs used real processes on a busy machine, once each, so they can miss a rare race. Their scripts are not in the repository.

| Commits | What was run | Result |
|---|---|---|
| `6674bfdd`, imports | 1,500 to 2,000 random operations in the tail: unique-key swaps, cascades, a trigger, keyless tables, rows of 600 kB. The destination was restarted, paused, moved or failed over at the third batch. | Equal rows, and no table copied again |
| The same | A missing row, a duplicate key and a missing parent in a compound batch | Only that table was copied again |
| `6674bfdd`, rollbacks | 1,200 such operations, also with the owner killed at the third batch | Equal rows, and no table copied again |
| `3745abfb` | Ten switches between this version and `fa871b1`, and ten with pauses and kills of either side, while clients checked each read | No wrong read or client error; `verify` matched |
| `30570ff0` | Its simulator test, and 14 pauses of the owner of 0.1 to 1.2 s under writes | No loss; a login at the resumed server took at most 0.11 s |
| `bd0fbdd8` | Its simulator test, and a standby with syncs 100 ms slower | Three idle accounts kept it. The one that then wrote replaced it after one commit. All survived their owner's kill. |
| `9e64f83f` | A paused gateway during a swap that waits for its other table, a swap in a procedure, and `TRUNCATE`, also by `EXECUTE IMMEDIATE` | Error 1205, and the writes stayed in the table |
| `3c44e866` | Only its own test | Passed |
| `2930fd2a`, `006c8094`, `8e13b42b`, `56ef84c7` | 24 accounts with rows of up to 2 MB, three kills of all servers, a failover, and a restore from the archive | Each row was restored with its length; `verify` matched |
| `94c5aa4e` | 880 correlated queries against MariaDB: four types; descending, unique and prefix keys; NULL; uncommitted writes | No difference |
| `a64a6352` | 15 listings after each of 18 schema changes against MariaDB, and a dump | One bug, below |

## Findings

- **Fixed:** `information_schema.triggers` ignored letter case in an equality on `EVENT_OBJECT_TABLE` or `EVENT_OBJECT_SCHEMA`.
  With tables `t` and `T`, `mariadb-dump` wrote each trigger twice, and the dump did not load. The test is in `tests/differential/program_cases/triggers.sql`.
- **Left:** `EVENT_OBJECT_TABLE = 0` compares numerically and matches; MariaDB returns no row.

## Not checked

Sanitizers, memory use under long load, the warm-up in a drain of many accounts, and an S3 or encrypted archive.
Nothing confirmed that the runs on real processes reached the race of `30570ff0` or the early close of `2930fd2a`, or which queries used the single scan of `94c5aa4e`.
