# The stop of a server with 25,000 accounts

## Problem

A server must hand all its accounts over and stop within 60 s. A day after a start, all small tails expire in one checkpoint, and the final checkpoint waited for that one.

## Measurement

Two servers with four event loops, on one machine of 32 CPUs beside builds, hold a copy of each of 25,000 accounts with one row. Both are killed and restarted, and then the owner of
all accounts gets SIGTERM. The tails' age is monotonic time, which the tests' clock offset does not move. So `storage.idle_timeout = "20s"` stands for the day, and the signal comes after 66 s.
Each figure is one run. No run had a failover.

| Code | After the crash | Load average | With expired tails | Load average |
|---|---|---|---|---|
| `6337062d` | 35 s, of which 19 are hand-overs | 75 | 312 s, of which 27 are hand-overs | 163 |
| A checkpoint flushes 256 expired tails | 39 s, of which 23 are hand-overs | 123 | 39 s, of which 22 are hand-overs | 108 |
| The final checkpoint flushes 256 small tails | 13 s | 68 | 16 s | 54 |

The last row also had a quieter machine. By itself, its change saves about 14 s: the earlier stops used all 15 s for flushes, and still left 17,000 tails or more in a shared file.

## Options

| Option | Verdict |
|---|---|
| Random ages for the tails after a start | Rejected. It spreads the flushes, but bounds no checkpoint, and an age could then exceed `idle_timeout` without need. |
| 256 optional flushes in a checkpoint | Chosen. At the default interval, 50,000 copies take 100 minutes. |
| A shorter time for the final flushes | Rejected. On a busy machine it would decide by chance whether a small server's files are complete. |
| No final flushes | Rejected, because a server that restarts daily would never flush a small tail, and retention sees only flushed commits. With over 256 such tails, that limit remains. |

`handover_timeout` rose from 30 to 45 s, since the hand-overs took up to 27 s, and the accounts that miss it fail over.

## The seconds after the hand-overs

A stop was seen to take 6 s longer than its hand-overs. Eight stops each, with and without writes, ended 0.3 to 0.5 s after the last hand-over with 4 accounts, 0.4 to 0.7 s with 60,
and 0.9 to 4.0 s with 1,500, where the first three stops had the most tails. That fits the final flushes, at 300 to 400 a second. No other wait was found.
