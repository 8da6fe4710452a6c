# Witnesses and three copies

## Problem

After the removal of its standby, an account acknowledged commits on one disk until a whole new copy existed. At `fa871b1`, killing a
standby and losing the owner 5 s later lost 978 and 967 acknowledged commits in two runs, about all of those 5 s.
For a full server, the new copies take from 20 minutes to hours.

## Invariants

1. Each standby that the record names holds every committed record. The witness holds every committed record after its start.
   Commits and reads wait for a member from before it can enable a takeover until its removal is in the directory.
2. An owner that should have a standby acknowledges a commit on one disk only while the record has `commits_alone`.
   With a record that has no standby, no witness and no such flag, commits wait.
   The write that sets the flag, or names a witness, also stores the committed sequence. An owner that restarts without it is outdated.
   A writer that does not serve yet stores its durable sequence. While a write that names a new witness is in flight, no commit completes through a member, for at most `standby_timeout`.
   [Invariant 15](#replaced-members) covers the commits after that.
3. A witness is *current* once, in this process, it has made durable all that a current owner had sequenced when a feed began.
   It never stores that, since its disk may be an old image.
4. The predecessor becomes the owner by a compare-and-swap that marks it as incomplete and makes the former owner its standby.
   It becomes current by fencing a current witness and making its log end exactly like the witness's. If that fails and the standby answers, it yields.
5. A fenced witness refuses feeds of earlier epochs. The fence is in memory, so a witness reads the directory before it accepts a
   record that is older than its process, or than a log that it has deleted.
6. A hand-over is sent only once every other standby holds the whole log, since the destination commits that log without asking.
   A takeover by another standby than the destination skips the hand-over's epoch.
7. A restarted owner serves only once a standby or the witness has answered, unless its record has neither.
8. A predecessor serves only after it has shown its record to the witness. So a witness that has been current since it started, and whose newest
   record still names the owner, proves that the predecessor has not served. A rebuild of the directory relies on that. The exception is `account recover`
   on the predecessor, which an operator may use only if the owner has stopped.

## Options

| Question | Option | Verdict |
|---|---|---|
| The record | One list of `{server, copy, role}` | Rejected. With three servers, the witness and the next standby are on the same one, so a server no longer has one role. The record has a list of standbys, and a witness with its start and predecessor. |
| The witness's storage | A new file format | Not needed. A copy that awaits its snapshot already takes records into the shared WAL, spills them to files and never applies them. |
| The witness's process | A controller with a fourth role | Rejected for the same reason as the list. It also confirms no record after a restart, so a restarted server writes nothing for its witnesses. |
| Order of a takeover | Fence and fetch, then the compare-and-swap | Needs a durable fence: otherwise the witness restarts, the owner goes on, and the delayed write applies. It also changes the predecessor's log while its record may be stale. If it has meanwhile been published, that discards acknowledged commits. |
| | The compare-and-swap, then fence and fetch | Chosen, after a check that changes nothing. Keeping the former owner as the standby means that a failed fetch strands nothing. |
| Who may take over | Any candidate whose log connects | Safe for the commits, but a rebuild of the directory would not find such an owner in any label. Only the predecessor may. |
| The predecessor's own tail | Keep what follows the witness's head | Wrong. It may be a commit that a later owner has reported as not committed. |
| Idle accounts | Name a witness at the first commit | An idle account would then need an operator after the second failure. |
| The archive | The owner fills the witness back to the archived position | Rejected. Commits would wait for up to an upload interval of records, on every busy account at once. The owner uploads at once instead, which closes the same gap without a stall, but not while the archive is down. |
| | Name the restored copy as the predecessor first | Rejected. A failed restore would have cost the real predecessor its right. One write names the finished copy and promotes it. |
| Three copies | A quorum of two | Not built. It breaks invariant 1, on which every takeover relies. |

## Former members

Three bugs had one cause: the record named a witness's log only while commits waited for it, and the predecessor only as a candidate. Any write that ended those roles deleted or forgot them.

9. While an account has no standby, the record names its predecessor and each log that no successor has received, in fields of their own. Only these release them:
   a ready standby, a successor that has caught up, [the archive](#full-logs), and an operator's recovery or decision for one copy.
10. A former witness authorizes nothing. Its log only extends a copy, which then needs the current witness's proof as in invariant 4, by the hash at that log's start.
11. A recovery reports no loss only if the witness is current, or has reached `min_owner_sequence` in a record without `commits_alone`. The copy's log then ends exactly like the witness's.
    Otherwise the copy keeps its log if that contains the witness's head, or ends in a later epoch.

| Question | Option | Verdict |
|---|---|---|
| A witness that returns | Name it again under its identifier | Rejected. Its process may still count as current, although commits were made without it. Every witness has a new identifier, also on the same server. |
| A long log | Let the successor inherit any length | Rejected, since commits wait for that. The takeover reads the logs in turn. Transferring the older range in the background would also survive the former witness's loss, and is not built. |
| The inherited length | The witness's own report | Replaced. That was 0 after the owner's restart, and knew nothing of commits made alone. The owner now reads up to 16 MiB of its own log, which also shows that it is retained and intact. |
| A full log | Keep it as a former one | Only until the archive has it; see [below](#full-logs). |
| A predecessor that is copied again | Keep it as the candidate | Rejected. The repair could not use its server, which may be the only one. The retired copy takes over, by one write that names it as the owner. |
| A recovery while a witness is down | Refuse it | Only with `--lost-server`. The form for one account is the way out when the owner and the witness are both gone. |

A witness whose log a recovery has ended compares its head with the owner's, as a retired copy does, and is set aside if the owner lacks it.

Two mistakes of the first version showed only in seeds. An owner whose search found nobody set no timer for the next one; a candidate's retries had always hidden that.
And only the last standby became the predecessor: with three copies, the first one to be removed was dropped with a move to it, when the owner then lost its disk.

Release 0.4.0 drops the new fields when it writes the record, and deletes a former witness's log, so these invariants hold once the account's servers are upgraded.

The model has inherited starts and a former log, in 3.4 million states, and loses a commit if that log authorizes a takeover. The simulator checks invariant 9 at every write of a record (`CommitHolders`), from the copies' own progress. It checks P6 against the simulated hardware (`Reachability`):
no commit is on one disk while a server has been able to hold it for 4 s.

## Full logs

`max_witness_bytes` [deleted the only second copy](bugs/full_witness_log_is_deleted.md) of up to 1 GiB of commits.

12. A former witness's log is released for its size only after the owner has found that the archive restores a commit of its own log at or after the current witness's start,
    and that witness holds every later one. Without a witness, the archive must reach the commit at which the owner saw the last log removed.
    The owner reads the archive as a takeover would, and compares the hash.
13. An account's logs on one server exceed `max_witness_bytes` only in disk space that a new copy could take. The server checks that once a second, and at each attach.
    The same holds for their share of the disk, once all logs together exceed its usable space. A log beyond its share is full, and invariant 12 applies to it.

| Option | Verdict |
|---|---|
| Replace a full witness at once, and keep every log | Tried and reverted. A record named at most 16, so with a limit of 1 MiB a recovery lost 70 of 160 rows. Without that bound it is the chosen option with a larger record. |
| Commit alone at the limit, or refuse writes | Rejected. The first puts commits on one disk beside a server with free space, and the second stops an account because its standby is slow to return. |
| Let the witness trim its log to the archived position | Not built. It needs a start that moves, in the record and in every comparison. |
| For [the sum of many logs](bugs/witness_logs_fill_disk_of_other_tenants.md), let the witness lower the limit | Chosen, with a limit on the account's writes, because a replacement takes seconds. The successor of a full log inherits nothing. In the first version it inherited any log under 16 MiB, was full at once, and the copies filled the disk. |
| Take the archiver's own position | Rejected. That shows an upload, and not that a restore has a snapshot and no gap. |
| Replace it only while the archive advances, and release it afterwards | Chosen. An outage leaves at most one former log, and the predecessor can take over through it. The new state is only in the owner's memory, so no format changes. |
| Mark a full log in the record, for the next owner | Rejected. The owner asks the former witnesses' servers for the size of the account's logs instead, which also finds [several that are full only together](bugs/restarted_owner_keeps_full_witness_log.md). |

The first version kept the full log, but a takeover from the archive did not use it: that demanded the start of the current log. The test on real processes, which destroys the owner
just after a replacement, found the account stopped 77 commits short. The simulator's tests had always let the predecessor return. The takeover now accepts the start of any former log.

## Gaps

14. With `allow_commits_alone = false`, a new witness continues the predecessor and the former logs without a gap. If the owner [cannot read those commits](bugs/witness_starts_after_unreadable_gap.md), it names no witness until the archive has them.
    Once the archive has replaced a log, the witness [inherits the last log too](bugs/commits_are_acknowledged_after_a_gap_behind_a_released_log.md), whose end the record does not show.

| Option for [the commits that a restart leaves on one disk](bugs/commits_are_acknowledged_after_a_gap.md) | Verdict |
|---|---|
| Refuse commits until a standby has them | Rejected. That takes hours, and would also stop a restarted owner whose logs the archive has replaced. |
| Inherit every former log, at any length | Rejected. Commits would wait for logs that the record still names. |
| Inherit only the gap, at any length | Chosen. It consists of the commits that waited, so the sessions bound it. |

A recovery [fills a gap from the archive](bugs/recovery_ignores_archive_after_released_log.md). It extends the copy instead of restoring another, up to the hash at a log's start. Without [a witness's log](bugs/recovery_ignores_archive_if_witness_is_gone.md), it takes the archive's end, but only if `min_owner_sequence` shows that the copy lacks commits.

## Replaced members

If the write that names a witness is overdue, commits resume through the member that it replaces: the removed standby, the former owner, or the previous witness.
They are [neither within `min_owner_sequence` nor on the new witness](bugs/image_after_delayed_takeover.md).

15. That write names the replaced member, and keeps its log. The first attach stores in the witness's log the last commit that can have completed without the witness.
    A restarted owner without a standby serves only once its log reaches that commit, or it has adopted the replaced member's log. A record with `commits_alone` is exempt.
16. The owner does not ask that member if the witness's server may have lost the log with its disk. The owner may then have served without the former owner's last records, which must stay absent.

| Option | Verdict |
|---|---|
| Pause commits until the write has its result | Rejected: etcd with a full quota stopped the account. It remains for a record with 16 former witnesses, which cannot name a further log. |
| Feed the new witness before the write | Rejected. A standby whose takeover is in flight would have to feed a witness while it follows the owner. |
| Ask the replaced member only if it answers | Leaves the loss whenever that member is silent. |
| Clear the member from the record with a second write | Doubles the writes of a failover. The witness's log is the same proof, and is written anyway. |
| Stop the account if the member's log is longer | A former owner often has records that nobody acknowledged, so a plain crash would need an operator. |

The wait is no new dependency. An owner that crashes after its member has failed, and before the write, already needs that member (invariant 7). That window now ends one attach later.

## Rebuilding the directory without a member

| Absent | Verdict |
|---|---|
| The predecessor, while the owner and the witness have kept running | Decided by invariant 8. This is the usual case: one dead server, and then the loss of etcd. |
| The predecessor, after a restart of the witness | Undecided. The predecessor may have fenced the earlier process, fetched its log and committed alone, which leaves no trace on the other two disks. A durable fence would show that, but not an `account recover` on the predecessor while both were down. |
| The witness | Undecided. Its server may have restored the account from the archive, taken over and committed alone. The owner's disk is the same in both runs. |

An absent standby leaves its accounts undecided for the same reason. In each case the way out is to start that server and repeat the
rebuild, or `account recover` on the owner, which `RebuildTest.OperatorDecidesWhileTheWitnessIsAbsentOrHasRestarted` covers.

## Checks

| Check | Covers |
|---|---|
| `tests/model/member_model_test.cpp` | Invariants 1 to 5, the first half of 6, 7 and 15 with old images of the owner, in 3.8 and 1.3 million states. Each of sixteen rules, when removed, gives a violation. |
| `WitnessFaultTest` | A power loss of the owner, the predecessor or the witness at each disk change, network send and directory write of joining, leaving, a move and a takeover |
| Simulator seeds | P6 at each acknowledgement. About a third of the seeds with standbys and three or more servers have three copies. |
| `tests/faults/test_second_failure.py` | The sequence above on real processes: with the standby's disk returning, with both disks gone and an archive, and with two of three disks gone |
| `python3 -m faults --servers 4 --kinds …` | Recorded histories without a violation: 20,929 acknowledged writes and 108 moves through two `erase_disk_after_kill` and two `erase_disks_in_turn`, and 37,094 and 123 through eight `erase_two_disks` with three copies |

| Later rule | In the model |
|---|---|
| The selection of a witness, and its back-off | Needs no rule: any search may find the witness or nobody. They decide only how often an owner commits alone. |
| A restarted owner compares its log with the record's sequence, and waits for the witness | Added. Without either, an old image loses a commit. |
| [Reports of replaced disks](server-identity.md#reports-of-replaced-disks) | Not modelled. They only stop an account, and permit no commit, read or takeover. |

Old images of the owner showed three windows, each about one directory write long, in which a crash and an image lose acknowledged commits.

| Window | Result |
|---|---|
| An owner commits through a member after it has sent the write that removes it | Closed: commits pause for 250 ms, and [invariant 15](#replaced-members) covers a slower write. The first version had no such bound, and an independent test stalled an account for all 15 s of a quota alarm of etcd. They already waited if the member had failed, so only the replacement of a slow standby or a full witness costs more, by one write. Feeding the new witness first would avoid that, but needs a member that no record names. |
| A takeover stores the sequence that the standby knows to be committed, which lags | Closed: it stores the durable sequence. |
| The owner returns and commits through the standby while the standby's takeover is in flight | Closed by [invariant 15](#replaced-members) |

Two seeds once did not converge. Both were reproduced on their own commits, and in both the servers were right to wait.

| Seed | Cause | Settled by |
|---|---|---|
| 5017 at `842ccf1f` | The witness restarted between a predecessor's takeover and its fetch, and the former owner's disk was gone | The simulated operator runs `account recover`, after which the seed passes. `WitnessTest.TakeoverThatARestartOfTheWitnessInterruptsWaitsForAnOperator` scripts it. |
| 201213 at the parent of `29596209` | A retired copy ended at commit 117, and after a recovery the owner's log began at 382, since the archive held the rest. They could not be compared, so the copy was kept. The first guess, commits of a replaced process, was wrong. | The simulated operator discards such a copy also in seeds with an archive, after which the seed passes |

A sweep of the second one's class, 3,090 seeds with one copy and a duplicate server, found [another bug](bugs/recovery_is_undone_by_a_crash.md).
Fresh seeds ran on successive commits, and not all on the last one: 3,000 passed; of 4,000 more, one counted as overloaded and the others passed; a third sweep
found [a gap in the archive](bugs/archive_takeover_leaves_gap_in_history.md) at its 2,836th seed. After that fix, 295 seeds with an archive and a replaced disk passed.

## Cost

`bench/run latency --repeats 1 --seconds 3 --scale 0.1 --cpus 2 --systems tenantdb`, with `--copies 2`, `--witness` and `--copies 3` in turn,
at `93c7eb9e`: 2,000 commits a second. The 32 CPUs had a load of about 100 from other work, so the latencies (medians of 1.8 to 3.8 ms in all
three) show nothing, and the CPU times are only a rough guide. A measurement on a quiet machine is still due.

| CPU µs for each commit, three runs | Owner | One standby, or the witness |
|---|---|---|
| Two copies | 237, 261, 220 | 81, 99, 88 |
| Owner and witness | 228, 230, 264 | 90, 71, 80 |
| Three copies | 279, 261, 274 | 101, 93, 98, and presumably as much on the other |

A second series, with `--seconds 4` after the work on slow standbys, had a load of about 150:

| CPU µs for each commit, three runs | Owner | One standby, or the witness | Median latency, ms |
|---|---|---|---|
| Two copies | 359, 360, 354 | 160, 169, 159 | 2.2, 2.2, 1.9 |
| Owner and witness | 361, 346, 369 | 128, 105, 119 | 2.1, 2.5, 2.0 |
| Three copies | 381, 365, 373 | 152, 167, 142 | 2.3, 2.8, 2.8 |

A witness costs the owner as much as a standby, and its own server about a tenth less in the first series and a quarter in the second.
A third copy costs a second standby, and the owner about 15% and 4% more.

## Repairs

Repairs polled for their six slots, so their order was random. Each owner now serves the most exposed account first, and among equals the smallest,
which minimizes the sum of their times at risk. The queue for catch-up fibers has the same order, or 512 large accounts would hold back all others.
An account keeps a slot that it has. The order is each owner's own, since no server knows the others' queues. Peers were already drawn for each account.

`bench/run repair --scale 0.25 --cpus 2` lost the owner of 25 accounts of 20 MB among nine servers, at 2,000 commits a second, on that loaded machine and one disk.
All copies were back after 13.9, 14.5 and 14.5 s, which includes the 10 s of `rebuild_delay`. Seven or eight servers sent 683 MB in 2.2 to 2.9 s, and no client saw an error.
No full server was measured. If each of 16 senders fills a link of 1 Gbit/s, 1 TB takes about 9 minutes.

## Verdicts on leads

| Lead | Verdict |
|---|---|
| A witness is replaced with a long log, or is full, and then the owner is lost | Fixed by [former members](#former-members) and [full logs](#full-logs): a log goes only after a successor or the archive has it. |
| A hanging archive holds one request slot for each account with a full witness | Harmless. Each such account has 1 GiB of log, so they are few, and only the first check waits 30 s. The comparison of the hash now has the same timeout; no test hangs the archive between the two. |
| A takeover from the archive stops at a former witness that is down, although a later snapshot exists | Not reproduced. It needs a snapshot ahead of the segments, which the archiver no longer writes while it can read its log (`WitnessTest.NoArchivedSnapshotIsAheadOfTheSegments`). Nothing is lost: the takeover is repeated every 30 s. |
| Witnesses that fail while they inherit a gap all stay in the record | Reproduced and [fixed](bugs/witness_starts_after_unreadable_gap.md) |
| Logs that are full only together are never released | Reproduced and [fixed](bugs/restarted_owner_keeps_full_witness_log.md) |

## Not built

- **Serving on while etcd and the standby are down.** The owner cannot tell this from being cut off from both, in which case the standby has taken over by a
  compare-and-swap alone. So a third member must take part in every takeover, or its word proves nothing:

  | Option | Why not |
  |---|---|
  | Other servers confirm that they reach neither | They may be on the owner's side of the partition. |
  | An arbiter that the record names beforehand, and that grants either the takeover or the removal | Safe, but every failover then needs that server and a sync there. The loss of an owner with its arbiter, as of a rack, would stop accounts that survive it today. That is likelier than the loss of a standby with a majority of etcd. |
  | A refused connection shows that the standby's process has ended | It may have taken over and committed before it ended, and a firewall can refuse too. |
  | The second standby of three copies | Either standby takes over alone. Requiring both is the quorum of two, [which gives up the loss of any two machines](slow-standbys.md#a-quorum-of-two). |

  Such accounts wait, and serve again as soon as etcd or the standby returns.
- **Trimming the witness's log** to the archived position. The owner [replaces a full witness](#full-logs) instead.

## Wrong guesses

- A removed standby that is merely cut off from the owner sees a failed owner too, and would depose it at once. The check therefore
  requires that the witness has lost its feed as well.
- The first version also let an incomplete owner become current by comparing logs with the former owner, as after a restart. The model
  check found a trace of 17 steps in which that revives the predecessor's own unacknowledged commit, which the former owner had served without.
  No simulator seed had.
- A restarted owner at first ignored a failed fetch. From an image older than the witness's start, it served without the later commits and
  replaced the witness, which then deleted them. A test on real processes found that; the simulator uses no undetectable image of an only full copy.
- The simulator's check of P6 failed once in the first sweep: retiring the last candidate reset `commits_alone` before the owner knew.
- One of 1,500 seeds crashed a new owner after its fetch but before the removal of the former owner, whose disk was then replaced. That needed an operator,
  so the owner now clears its mark as soon as it has the log.
- The first takeover on the simulator never happened: the write looked like the publication of the lost owner, and waited for a check of its process.
- The first 500 seeds passed with that bug, since their lost owners all return. The scripted tests found it.
