# Server identity

## Problem

About 50 fixed bugs came from records that named servers but not processes. `registration.cpp` mixed the
resulting special cases with I/O, and three files read meaning into epoch differences of 3, 10^6 and 10^9.
With one copy, [an identical clone](bugs/identical_clone_is_taken_for_a_reboot.md) also served beside its original.

## Terms

| Term | Meaning |
|---|---|
| incarnation | One process of a server. The word also stood for a revision of the incarnation key, and the process was called a "start revision". |
| generation | In `cluster/`, only the number of directory rebuilds |
| epoch | Three counters, of recoveries, rebuilds and other changes (`cluster/epoch.h`) |

## Registration

`registration_policy.cpp` has four decision tables without I/O: is the name free, has the directory lost data,
is the disk rolled back, and may the predecessor hold a lease. The first three keep the previous decisions.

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

## A lease against clones

It applies to servers with `replication.copies = 1`, and on other servers to [the accounts that are set to one copy](bugs/single_copy_account_lacks_protections.md). With a standby, the predecessor needs that standby, since it can no longer write the record.

**Invariant.** When a process begins to serve, its predecessor has stopped acknowledging commits and answering reads,
unless the predecessor and all peers that it reaches are cut off from the etcd that the successor reaches.

1. A process serves for 8 s from the *start* of a request that etcd answered with its incarnation, directly or through
   one of four peers. It checks again after each commit is durable.
2. If neither it nor any peer that answers can reach etcd, it extends a lease that has not expired. An expired one needs etcd.
   Silence from all peers extends nothing; a refused connection counts as an answer.
3. A successor changes the incarnation key, which ends the renewals of rule 1.
4. Unless it has proof that its predecessor has ended, it then waits until etcd has answered it for 8.5 s without a failure, so that
   rule 2 has not applied meanwhile. Proof is an orderly stop noted on the disk, or the same kernel boot and lock file inode. So `kill -9` costs no wait.
5. It writes its registration after the wait, so a crash during the wait passes the duty on. If only some accounts need the lease, it registers at once
   with `awaits_account_lease`, and only those accounts wait. A successor that finds the flag waits too, whatever its proof.
6. A suspension that the operating system reports (`CLOCK_BOOTTIME`) [ends the lease](bugs/suspended_original_serves_beside_its_clone.md).
7. So does a peer to which a successor has announced itself, or a gateway that has seen a later owner. Each report does so once, and etcd can restore the lease, so a false one costs one request.

| Option | Result |
|---|---|
| A lease in etcd alone | Each outage of etcd stops accounts with one copy |
| Any peer renews, and the successor fences all | One dead server in the fleet blocks each reboot |
| Three registered grantors that renew without etcd, and of which the successor fences two on their disks | Built, and it passed a model check and 300 simulator seeds. It also covers a partition that contains the grantors. But in a cluster of two or three servers, a reboot then waits for an operator whenever another server is down, which is far more common than a clone. |
| Peers relay etcd's answer | Chosen: no stored state, and a reboot depends on no other server |

The simulator's `ReplacementTest` crashes the clone and the peers at 18 moments of the clone's start. The rules have no model check of their own.

**Cost.** A start after a crash of the machine takes 8.5 s longer. A server stops after 8 s without both etcd and its peers, which is what a cut-off original sees.

**What remains.**

| Case | Why |
|---|---|
| The original commits after the image was taken, before its lease ends | It was the rightful owner. This is [a recent disk image](../docs/replication.md#restarts-old-disks-and-damage). |
| The original, and every peer that it reaches, is cut off from etcd; a cluster's only server has no peers | They cannot tell that from an outage of etcd, through which they must commit. The successor cannot tell it from their failure. |
| An account that should have a standby has none | Its owner must serve promptly after a reboot, so it has no lease |
| A hypervisor stops all clocks of the original | [It does not detect the pause](bugs/paused_original_serves_beside_its_clone.md), and serves until etcd, a peer or a gateway reports the clone. |
| The clone includes the memory | Both have one incarnation, and the server does not read the VM Generation ID |

## Reports of replaced disks

The first three cases above cannot be prevented, but the original keeps its commits.

**Invariant.** If a process has acknowledged a commit that the account's history lacks, and that process or a later start from its disk reaches etcd,
then the account stops until `account recover`. A report stops no account whose retained log has the reported commit.

1. The reporter has stopped committing before it reads its heads. It writes them without the condition on its incarnation key. They are evidence only, and change no record.
2. Every server reads `head_report_version` with each read of its own incarnation key, so an idle fleet sends no further request.
3. Only a serving owner compares, and it repeats that each second while the report exists. A move, a failover or a crash between the steps therefore only delays the stop.
4. The stop is one write of the owner, which sets `needs_recovery` and retires the replicas. Their files stay, as for any retired copy.

| Option | Verdict |
|---|---|
| The original writes the account's record | It could void a hand-over that only the servers know of |
| The original asks the owner | An identical clone has the original's own address |
| Present an epoch and a sequence, as gateways do | Only the first successor knows where its own commits begin, and only until it restarts. The hash holds on any copy. |
| The stop that a gateway's proof causes | It makes the standby take over. With a witness, the two copies would take the account from each other for ever. |
| Merge the two histories | Both may have changed the same rows, so only the customer can |

The first version compared only with the owner's files. An independent check showed that a move or a repair omits archived history from those, so a restarted original's report
was deleted unnoticed. The comparison now reads through the archive, and waits while that is down. Only a commit beyond the retention cannot be compared. A clone from before the registration's watermark is detected at its start, so a running original marks only the accounts that it has
used since then, and those stop on doubt. A start cannot tell its disk from a month-old backup, which would stop every busy account, so it stops them only on proof, and `status` lists the rest.

`ReplacementTest` kills the original or the clone at each directory write, and cuts their power at four moments. Random seeds with old images and duplicate processes check that
no account stops without cause. The model check is unchanged: the stop is the existing `retire_replicas()` of a current owner.

## Records for density and durability

These are designed, not built: a list with one member and roles that nothing assigns would be dead code. All fields are
additive. A record that uses one gets the next format version, which older servers refuse, so they come into use only
once every registration announces support.

**Members** have since been built, in another form: see [witnesses](witnesses.md).

**One write for each pair.** [Ordering the writes](dense-failover.md) was chosen instead. The key `pairs/OWNER/STANDBY` holds `{owner_incarnation, standby_incarnation, term, fenced_side}`,
and an account's record holds the `term` under which it was written. A failover or a standby's removal is one compare-and-swap that raises
`term` and sets `fenced_side`; it stays set until each record of an earlier term has been rewritten. The effective record is a pure function of both
keys, as `hand_over()` is of one. Each write of an account is conditional on the pair's revision, and stores the effective record, when the account is next used or in the background.
A restart already fences its predecessor by one write, and `owner.incarnation` shows which records predate it, so
`confirm_record()` can wait for the first use as well. Neither write makes a copy current: each account still compares logs before it serves.
Labels must store the pair's record, or a rebuild would not find the effective owner.
