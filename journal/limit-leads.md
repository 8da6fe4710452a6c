# Verdicts on the leads about limits

These were suspected at `c7f2cd31` or soon after. The runs below were single ones, on an overloaded machine.

| Lead | Verdict |
|---|---|
| A standby's rebuild keeps its account throttled once the pinned-bytes budget is over 80% | True, and not changed. With `moves.pinned_budget` at 8 MiB and a transfer rate of 256 KiB/s, a writer fell from 1,400 to 24 kB/s until the standby was complete, after 60 s. With the default budget it kept its rate, and had no standby after 60 s. The alternatives are to fill the neighbours' disk or to abandon the repair; [the manual](../docs/moves.md) states the rule. |
| A new witness inherits up to 16 MiB, which exceeds the feed's timeout on a slow link | Not reproduced: a feed stalls only while its link acknowledges nothing. On 40 Mbit/s, the successor of a killed witness received 14 MB once and stayed. One commit waited 2.8 s for that transfer. |
| A witness's checkpoints rewrite all queued bytes | [Fixed earlier](bugs/witness_logs_exceed_server_memory.md): `QueueMemoryTest.CheckpointReleasesTheWitnessLogThatItHasWritten` |
| Carried transactions are not charged on the destination | Reproduced, and [fixed](bugs/carried_transactions_are_not_charged.md) |
| Three copies under load | The seeded test of mixed abuses, changed to three servers and copies, passed three seeds. The standbys peaked at 362 MiB of 512. |
| A real kill for lack of memory | Not tried. The seeded test sends `SIGKILL` once a process's peak resident memory exceeds its limit, instead of using a cgroup. |
| Accounts of over 3 GB, and loss on the link | Not tried with small limits. There are earlier runs with [8 GB](figures-0.4.0.md#an-account-of-8-gb) and with [5% loss](verdicts.md). |
| The differential test's memory check fails with several clients, through `verify` | Reproduced with 100 seeds and three clients: peaks of 441 and 481 MiB, with 296 and 285 MiB uncharged. The memory is reclaimable: with a `limits.server_memory` of 256 MiB the peak was 201 MiB, until an eviction ended the run at seed 66. The check subtracts the memtables at the end (10 MiB; at times 103), and counts change log buffers and the free pages that a server far below its limit keeps. It is unchanged, and still fails in such runs. It had also missed the range cache, which the metric now includes. |
| `get_range_size` keeps a reference to a `thread_local` across a read | True by reading, and fixed: it looks the entry up again. The race could only give a wrong estimate. No test shows it. |
| With `DISK_BYTES` at 600 MiB, the seeded test of mixed abuses gives a neighbour error 1021 | Traced by sampling the files by type, and [fixed](bugs/unread_log_show_fills_the_disk.md) |
