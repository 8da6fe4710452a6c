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
3. A witness is *current* once, in this process, it has made durable all that a current owner had sequenced when a feed began.
   It never stores that, since its disk may be an old image.
4. The predecessor becomes the owner by a compare-and-swap that marks it as incomplete and makes the former owner its standby.
   It becomes current by fencing a current witness and making its log end exactly like the witness's. If that fails and the standby answers, it yields.
5. A fenced witness refuses feeds of earlier epochs. The fence is in memory, so a witness reads the directory before it accepts a
   record that is older than its process, or than a log that it has deleted.
6. A hand-over is sent only once every other standby holds the whole log, since the destination commits that log without asking.
   A takeover by another standby than the destination skips the hand-over's epoch.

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

## Checks

| Check | Covers |
|---|---|
| `tests/model/member_model_test.cpp` | Invariants 1 to 5 and the first half of 6, in 1.5 and 1.2 million states. Each of ten rules, when removed, gives a violation. |
| `WitnessFaultTest` | A power loss of the owner, the predecessor or the witness at each disk change, network send and directory write of joining, leaving, a move and a takeover |
| Simulator seeds | P6 at each acknowledgement. About a third of the seeds with standbys and three or more servers have three copies. |
| `tests/faults/test_second_failure.py` | The sequence above on real processes: with the standby's disk returning, with both disks gone and an archive, and with two of three disks gone |

## Cost

`bench/run latency --repeats 1 --seconds 3 --scale 0.1 --cpus 2 --systems tenantdb`, with `--copies 2`, `--witness` and `--copies 3` in turn,
at `93c7eb9e`: 2,000 commits a second. The 32 CPUs had a load of about 100 from other work, so the latencies (medians of 1.8 to 3.8 ms in all
three) show nothing, and the CPU times are only a rough guide. A measurement on a quiet machine is still due.

| CPU µs for each commit, three runs | Owner | One standby, or the witness |
|---|---|---|
| Two copies | 237, 261, 220 | 81, 99, 88 |
| Owner and witness | 228, 230, 264 | 90, 71, 80 |
| Three copies | 279, 261, 274 | 101, 93, 98, and presumably as much on the other |

A witness costs no more than the standby that it replaces. A third copy costs a second standby, and the owner about 15% more.

## Not built

- **Serving on while etcd and the standby are down.** A third member cannot decide that safely unless it was named beforehand: the standby takes
  over by a compare-and-swap alone, which an owner without etcd cannot exclude. A witness named in advance, and fenced by every takeover,
  would allow it, at the price of a third server in each failover.
- **Trimming the witness's log** to the archived position. The owner replaces a full witness instead.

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
