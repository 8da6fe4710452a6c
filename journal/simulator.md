# The deterministic simulator

## Problem

The promises fail in interleavings that a test on real processes meets once in thousands of runs and
cannot repeat: a directory write that lands after its sender has restarted, a sector that a power
loss drops, a crash during recovery. [Testing](../docs/testing.md) describes the simulator as it is.
This entry has the choices behind it and what it found.

## Choices

**Simulate the production code, not a model of it.** The code is written in blocking style on
fibers, so replacing the scheduler, disk, network and directory was enough. The alternative, driving
only the pure decision functions, would have missed most findings below: they lie in the glue.

**RocksDB runs on the simulated disk.** It normally flushes and compacts on its own threads, and
waits for them. The engine only ingests files and runs RocksDB's jobs from its own queue, so nothing
waits. The price is that no task switch happens inside RocksDB. A crash can: the task just stops.
Block cache evictions depend on RocksDB's random cache keys, so a seed's cache is either empty or
large enough for everything.

**A killed process is frozen, not stopped.** The first plan was to disconnect a crashed server and
then stop it in an orderly way. That runs error paths which a real crash never runs, and lets a dead
server's tasks affect the record. Its tasks now never run again, and its memory leaks until the seed
ends; each seed has a forked process of its own. Orderly stops are a separate fault.

**Check against the log instead of searching for an order.** The change log is the system's own claim
of a serial order, and every written value is unique. Checking the history against it takes one
sort, where a general linearizability search would not handle thousands of concurrent commits.

**Each seed enables a random subset of faults**, and faults are timed by the victim's own disk
changes, sends and directory writes. A cutover lasts a few milliseconds, which random times would
rarely hit. Neither choice was compared with its alternative.

## What it found

| Found | Rate | Fix |
|---|---|---|
| **A stale read.** A standby took over, moved the account on and forgot it. The cut-off former owner attached again, and the answer renewed its lease. | 1 in 1,500 seeds | A server without the copy reads the directory before it answers |
| Five ways in which RocksDB 7.8 mishandles I/O errors or power loss; three lose keys or leave files that do not open | | [The storage engine](engine-choice.md) |
| A move never ended, or a server kept reporting an old role | 4 in 3,000, and 3 in 6,000 | [Leases and failover](leases-and-failover.md) |
| A delayed account creation applied after the account had been dropped | 6 in 6,000 | The same |
| Two restarted copies with diverged tails waited for an operator | 1 in 28,000 | Order the logs by epoch |
| A move without any fault reported a commit's outcome as unknown | 1 in 28,000 | Finish a fenced source's commits |
| Damage that a query found in an SST file did not cause a failover | By reading the list of probes that never fired | The read quarantines the copy |
| An owner whose disk was replaced by an image taken in the middle of a move waited forever for its standby | 1 in 10,000 | Such a copy counts as outdated |
| A damaged standby was removed, and then published again, because its idle feed still looked healthy | 8 in 10,000 | A quarantine fails the feed |

The stale read appeared only after drains were added as a fault; 3,000 earlier seeds had passed every
safety check. What a simulator finds is limited by its workload far more than by its seed count. The
WAL, checkpoint and recovery code passed 10,000 single-server seeds without a fault of its own.

### Failures that were the simulator's

Each was fixed in the simulator, with no check weakened.

- The final check ran before a store had noticed that its disk was no longer full.
- Two concurrent orderly stops of one server waited for each other.
- A session whose gateway had died committed during the final check.

**A wrong diagnosis.** When a bit-flip seed first failed, a power loss had come one second after the
quarantine, and the scenario was changed to wait longer for the repair. Eight more failures in the
next 10,000 seeds showed the real cause, the republished standby above, and the longer wait was
removed again. What remains true is that a quarantine does not survive a restart: a server that
restarts before the repair trusts its copy until it reads the damaged block again.

## 10,000 seeds

Seeds 1 to 10,000 pass at commit `10e8645`, in 4 min 42 s with 12 jobs on a shared machine. The run
before it, at `b7d86f2`, had the nine failures in the last two rows of the table.

| Event | Count | Seeds |
|---|---|---|
| Acknowledged commits | 9,503,425 | 10,000 |
| Crashes of one server | 23,665 | 6,261 |
| Power losses of the whole cluster | 8,502 | 2,933 |
| Processes that ended before they had finished starting | 10,916 | 4,196 |
| Processes that ended with 1,000 or more transactions in flight | 359 | 288 |
| Torn WAL groups discarded | 1,553 | 982 |
| Failovers | 5,598 | 2,497 |
| Switches aborted | 677 | 610 |
| Empty or old disks | 824 and 724 | 626 and 593 |
| Transactions resumed after a move | 118,392 | 6,340 |
| Account histories checked; not checked because of retention | 24,868; 147 | |

Of the 66 probes in the simulated code, three never fired: `cluster.directory_rolled_back`,
`cluster.lease_revoked` and `recovery.engine_differs_from_wal`. Earlier sweeps found faults at a rate
of 1 in 28,000 seeds, so 10,000 passing seeds do not show that none is left.

Seeds 10,001 to 18,000 passed at the same commit. A larger sweep then failed once, at seed 82,058,
which did not reproduce on the development machine; the difference was not explained. Running only
bit-flip scenarios gave the same symptom twice in 1,900 seeds: **`verify` missed damage in index and
filter partitions**, which RocksDB's check skips or takes from the block cache. Verification now
reads them from disk. After that fix, seeds 1 to 1,000 and 1,500 bit-flip scenarios passed.

Seeds 1 to 10,000 passed at `9061a2f`, `107aec5` and `b996223`, on separate machines. Between the last
two, which differ in no code that the simulator exercises, seven of eight fingerprints of 1,250 seeds
were equal. Seed 82058 also failed on one machine and passed on another. 

### What was not deterministic

The fingerprint covered only task switches, so it missed that RocksDB writes the host name, the time,
and random database and session identifiers into its files.

- The host name's length changes the size of every SST file. Seeds 1 to 12 gave one fingerprint under
  two names of equal length, and another under a longer one. That explains a failure that does not
  reproduce on another machine.
- The identifiers change only contents, which can matter where a write is torn or a bit is flipped.
  That is the likely cause of the one differing batch, but it was **not reproduced**: on one host,
  4,000 seeds and 484 further bit-flip seeds gave equal logs in two runs each.

The session identifier has no option, so the simulator overrides all four functions
(`rocksdb_overrides.cpp`). The fingerprint now includes every written byte, so a difference in
contents shows in every seed instead of one in thousands.

## Deliberate defects

`tests/simulator/run_defects.py` at commit `ff05b88`. The seed is the lowest that failed and passes
without the defect.

| Defect | Seed | Reported as |
|---|---|---|
| Acknowledge before the sync | 1 | P1: an acknowledged commit is lost |
| Recycle the WAL before the change logs are synced | 2 | A change log segment is truncated |
| Log only one database of a transaction | 1 | The change log's own check of consecutive positions |
| Check the fence only at statement start | 8 | P1: an acknowledged commit is lost |
| Unfence on a timeout, without the compare-and-swap | 153 | P1: an acknowledged commit is lost |
| Serve after a restart without raising the epoch | 1 | P3: two writers share an epoch |
| Skip one record in replay | 1 | The data differs from its checksum |
| Read without a lease | 30 | P4: a stale read |
| Reply before a commit that was read is durable | 1 | P4: a read goes back in time |

Three are caught by the product's own checks before the history checker sees them; the checker's unit
tests show that each of its rules can fail. Unfencing on a timeout is the hardest to hit: on an
earlier commit it took 402 seeds, more than `ctest` runs.

## 3,000 seeds at `40a5364`

| Simulator | Result |
|---|---|
| Unchanged | 2,999 passed. **Seed 329 failed** in the final check, with "not the owner". |
| With `9a37443` | 3,000 passed. A second run, under another host name and on half of the CPUs, gave the same fingerprint. |

In seed 329, a switch's compare-and-swap had applied and its reply was lost. The directory showed no
move, and both servers still reported their former roles, so the simulator took the cluster for
converged. The servers learned the outcome 0.1 and 0.2 s later. Convergence now also requires each
copy's epoch to equal the directory's. A second model, which had not written the change, found that
it weakens no check.

## Replacements, and stricter checks

The simulator now runs two processes under one name and replaces disks in any state of the cluster. Exempting the
accounts that lose their only copy would hide the worst outcome, a stale copy that serves. Instead the simulated operator
returns the original disk, and every history is checked. Recovery is checked before any restart, and a client's error
needs a fault that can cause it. That found [a stale route](bugs/undecided_record_leaves_stale_local_route.md).
Before, retention had left 193 of 25,002 histories unchecked. The archive's pins end that, but could hide a missing pin
of the product during a server's start.

Two changes followed failing seeds, because the 2 s bound measured the load and not a stall:

| Seeds | Cause | Change |
|---|---|---|
| 2000810; probably 7107480 and three more of 10,000 at `cef61a9` | One commit writes hundreds of small fragments, each with a sync | That time is excused, for it and for statements that wait meanwhile |
| 8203704 and 8204562 at `a4b2263` | Arrivals outpace the hot rows | At most 64 transactions run until the first fault |

In 80 variations of each of the last two scenarios, the longest transaction had medians of 2.2 and 2.2 s without any move, and
1.8 and 2.2 s with moves. The maxima were 3.2 and 4.9 s, but a run ends at its first lock timeout of 3 s. So moves may
lengthen the tail of such a queue.

An independent review ran 21 variations: without the cap, 15 failed without moves and 12 with them; with it, none. A planted
fence of 2.1 s was detected in the same 48 of 53 seeds. **The cap is still less strict**, because it drops the backlog that a
cutover builds: uncapped, seed 8204562 peaks at 0.36 s without moves and fails with them. Since that review, bursts do not
count against the cap.

## Narrowing those exemptions

| Exemption | Now |
|---|---|
| Error 1045 on an emptied directory | Removed, since [the bug](bugs/new_account_on_emptied_etcd_denies_logins.md) is fixed |
| The cap | Counts each account alone, needs 32 waiting statements too, and admits every arrival from the fence until the directory names the new owner |
| Staging time | Measured instead of estimated: only intervals of two syncs and a round trip in which the log gained a fragment, after a commit's first 250 ms and until 100 ms have had none. The estimate could hide a stall, and missed spilled commits. |
| Both | Until the first fault, a write that needs no lock starts every 25 ms while either applies. Nothing is deducted from its time. |
| Archive pins | 20% of the eligible seeds have retention without pins, as before the pins, and 10% more have both. 16 of 10,095 histories were too short, and only their unique writes are checked. |

Admitting all arrivals for the whole `switching` phase was tried first. Seed 12003845 then failed with 2.05 s, from 600 arrivals
a second on the hot rows during a move that took a second and paused writes for 1.7 ms. That measured the load again.

In seed 12002904 the simulated operator ignored a refused move's advice to confirm the destination's disk. It now follows it,
and confirms only servers that got an empty disk.

An independent review of the first version planted a sleep of 2.1 s in a large commit. Other commits' fragments excused it in 7
of 32 seeds, and in none with the limit of 100 ms. The limits on probes and confirmations, and the check of unique writes, are
also its proposals. The cap and the staging time remain exemptions that `f901cce` lacked.

In seed 14001558 the archive took an unacknowledged commit from a disk image that its server had rejected. The real disk
then returned without it. The archive now waits while an account needs recovery; every commit is still checked afterwards.

## Removing the exemptions

The cap, the staging time and their probes are gone, so every seed again has the load and the stall check of `f901cce`.
That check fails 3 of the 1,534 fault-free seeds among 22,000,001 to 22,025,000 at `30549bb`: two from arrivals that outpace
the hot rows, and one from a staged commit. Such a seed is now excused by an experiment instead of a rule: its scenario must
exceed the 2 s without any move as well, and pass with moves at half the load. Each of three overloaded seeds stalled in its
first run without moves. The first version had 40 runs without moves and one at half the load, and an independent review
showed that it excused a planted rare sleep. There are now 5 and 100, and the seeds of `ctest` have no such exception.

| Earlier exemption | Now |
|---|---|
| The archive paused while an account needed recovery, and retention could overtake it | It pins the history meanwhile, and still reads it to detect corruption |
| Nothing that a log reader saw in such an account was checked | Only a commit without an outcome may be missing from the final log |

Seeds 21,000,001 to 21,010,000 at `30549bb` found [a repeated epoch](bugs/second_rebuild_repeats_epoch.md). In seeds
21007092, 21007423 and 21009299, a server rightly [kept a former owner's commits in doubt](bugs/crashed_owners_last_commit_escapes_divergence_check.md)
after a recovery, and the simulated operator never discarded them. It now does, if the owner's log holds all earlier commits.
In seed 25002430, a move after a recovery left a partial copy of only earlier commits, which retention then removed from the
owner's log. Its server cannot rule out a divergence and keeps it, so the operator now also discards that in a later repair.

Seed 23001409 found [the cause of the slow staged commits](bugs/small_fragments_take_a_sync_each.md). With that fix and the
simulator of `422161a`, seeds 26,000,001 to 26,010,000 all passed, and none was excused as overloaded.

## The checks of P6

`Reachability` already judged commits on one disk by the simulated hardware, and `CommitHolders` already checked each write of a record. But the seeds hardly reached the code that had lost commits:

| Gap | Added |
|---|---|
| At most four servers, all of them peers, and no zones | 6 to 12 servers in two zones, with two peers each, and the power loss of a zone |
| Outages ended within 3 s, before a second fault met the witness | One server stays down for 25 s, and drains and clock steps last six times as long |
| No log reached `max_witness_bytes` | Limits of 1 to 64 KiB. A write that leaves a log to the archive is checked against a copy of the objects from that moment. |
| A draining server never counted as reachable | It counts while the record names a former witness's log on it |

All are derived from earlier draws, so the other seeds keep their scenarios. Each old behaviour was then put back, by the substitutions of `run_defects.py`.
The first group ran up to 600 seeds before the long outages. Those missed all of the second group, which then ran the long outages among 6,000 seeds.

| Old behaviour | Seed | Check that failed |
|---|---|---|
| Commit without a second disk (`commit_without_second_disk`) | 93 | A commit is on one disk, which the record does not allow |
| Search only among the peers (`seek_witness_only_among_peers`) | 296 | An owner commits alone, although another server is reachable |
| Search only in other zones (`seek_witness_only_in_other_zones`) | 97 | The same |
| Forget a replaced witness (`forget_replaced_witness`) | 13 | A record drops the last holder of a commit |
| Forget the predecessor with a cancelled move (`forget_predecessor_of_cancelled_move`) | 296 | The same |
| Delete a full log (`delete_full_witness_log`) | 221 | The same |
| **With long outages** | | |
| Exclude old registrations (`exclude_witness_by_registration_age`) | 277 | An owner commits alone, although another server is reachable |
| Remove a draining witness without a successor (`take_draining_witness_for_failed`) | 45 | The same |
| Never name a draining witness again (`exclude_draining_former_witness`) | 277 | The same |
| Release a log without asking the archive (`release_log_that_the_archive_lacks`) | 53 | A record drops a witness's log that the archive lacks |
| Search only while there is a candidate (`seek_witness_only_with_candidate`) | None | Only `WitnessTest.CancelledDrainEndsCommitsAlone` fails |

Without a defect, seeds 1 to 400 passed, as did the 566 with zones among the first 10,000, and the 1,366 with a long outage among the first 40,000.
They missed that [a takeover from the archive ignored the former log](witnesses.md#full-logs), since every lost server returns in a seed.
