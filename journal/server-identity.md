# Server identity

## Problem

About 50 fixed bugs came from records that named servers but not processes. `registration.cpp` mixed the
resulting special cases with I/O, and three files read meaning into epoch differences of 3, 10^6 and 10^9.
One loss remains: [an identical clone](bugs/identical_clone_is_taken_for_a_reboot.md) serves beside its original.

## Terms

| Term | Meaning |
|---|---|
| incarnation | One process of a server. The word also stood for a revision of the incarnation key, and the process was called a "start revision". |
| generation | In `cluster/`, only the number of directory rebuilds |
| epoch | Three counters, of recoveries, rebuilds and other changes (`cluster/epoch.h`) |

## Registration

`registration_policy.cpp` has three decision tables without I/O: is the name free, has the directory lost data,
and is the disk rolled back. They keep the previous decisions.

MAC addresses and the machine identifier stay: they refuse a recognizable clone.
The 24 hours for a new disk stay. They answer another question, whether a volume is unmounted, which no record can.

## The epoch

Each change log record stores the epoch as one number, so the fields keep their decimal layout, and nothing is migrated.
Comparing fields differs from comparing gaps in one case: a recovery from epoch 5 now counts for a copy at epoch 7.
`recovery_count` tells the histories of an account apart, but is not unique: two recoveries on either side of a lost
directory can reach the same count. Names of archived objects therefore need the head's hash too.

The gap of 3 guessed whether ownership could have left a server and returned to its successor. Now an owner writes
its incarnation into each record, and trusts a later epoch from a peer only if that still names it. Release 0.3.0 keeps
unknown fields when it changes the owner, so the field is stored with its epoch and void in any other.

## A lease against clones: tried, not adopted

A prototype of the design below passed its own model check, scripted clone tests, a test on real processes and 300
simulator seeds. But it failed three existing tests, which expect an owner without a standby to serve promptly after a power loss:
`RestartedOwnerDoesNotWaitForAStandbyThatItHasRemoved` and two cases of `StagingFaultTest`. The wait for one lease is inherent.
The wait for a grantor whose process is dead is not: if each grantor read all incarnation keys at its start, a refused
connection could count as a fence, and fences would need no disk. That was not tried.
A *grantor* is a server that renews another's lease while etcd does not.

**Invariant.** Of the processes of a server that has grantors, at most one at a time acknowledges commits or answers
reads of an account without a standby.

1. A process serves such accounts for 8 s from the *start* of a request that etcd answered with its incarnation, or
   that at least half of its registered grantors, at most three, granted. It checks again after each commit is durable.
2. A successor changes the incarnation key, which ends renewals by etcd.
3. Unless it has proof that its predecessor has ended, it fences more than half of the grantors, and waits 8.5 s.
   Proof is an orderly stop noted on the disk, or the same kernel boot and lock file inode. So `kill -9` costs no wait.
4. A grantor syncs a fence to its disk. The duty to fence is in the registration, and passes to the next process.
5. While a change of grantors has no known outcome, a renewal needs both sets.

Only accounts that were without a standby at the start wait. For any other, the predecessor needs its standby, since it
can no longer write the record. Rule 5 was not modelled.

| Option | Result |
|---|---|
| A lease in etcd alone | Each outage of etcd stops accounts with one copy |
| Any peer renews, and the successor fences all | One dead server in the fleet blocks each reboot |
| Fences in memory; a grantor reads etcd before its first grant | A grantor that restarts while etcd is lost renews nothing |
| A refused connection counts as a grant | The original regains its lease when a fenced grantor dies |
| Quorums of three grantors | Chosen |

**Cost.** Accounts without a standby stop after 8 s without both etcd and the grantors, which is what a cut-off original
sees. After a crash of the machine they wait 8.5 s, and for the grantors: two of three, but all in a cluster of two or three servers.

**What remains.**

| Case | Why |
|---|---|
| The original commits after the image was taken, before its lease ends | It was the rightful owner. This is [a recent disk image](../docs/replication.md#restarts-old-disks-and-damage); if the original was cut off, only it and its clients have evidence. |
| A server without grantors, such as a cluster's only one, is cut off from etcd | It cannot tell that from an outage of etcd, through which it must commit. A paused one asks etcd before it goes on. |
| The original's monotonic clock stops, as in a suspended machine | It serves until its next request to etcd, or for the rest of its lease. Only a message for each commit, which is a second copy, avoids that. |
| The clone includes the memory | Both are the same process to every observer |
| The directory, or the disk of a fenced grantor, is lost too, while the original reaches that grantor but not etcd | The fence is lost with it. A copy of the lease record on the server's own disk would cover the first; it is not built. |

## Records for density and durability

These are designed, not built: a list with one member and roles that nothing assigns would be dead code. All fields are
additive. A record that uses one gets the next format version, which older servers refuse, so they come into use only
once every registration announces support.

**Members.** `standby` and `candidates` become `replicas`, a list of `{server, copy_id, role}`. Commits wait for each
replica whose role is `standby` or `witness`; only a `standby` may take over. A witness also has `first_sequence`, from which it holds the log.
The record gains `copy_count`, and `commits_alone`, which an owner writes before it acknowledges a commit on one disk.
The first standby and the candidates keep their field numbers, so stored records decode into the list.
With two standbys, the one that takes over first fences the other and adopts the longer log.

**One write for each pair.** The key `pairs/OWNER/STANDBY` holds `{owner_incarnation, standby_incarnation, term, fenced_side}`,
and an account's record holds the `term` under which it was written. A failover or a standby's removal is one compare-and-swap that raises
`term` and sets `fenced_side`; it stays set until each record of an earlier term has been rewritten. The effective record is a pure function of both
keys, as `hand_over()` is of one. Each write of an account is conditional on the pair's revision, and stores the effective record, when the account is next used or in the background.
A restart already fences its predecessor by one write, and `owner.incarnation` shows which records predate it, so
`confirm_record()` can wait for the first use as well. Neither write makes a copy current: each account still compares logs before it serves.
Labels must store the pair's record, or a rebuild would not find the effective owner.
