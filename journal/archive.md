# The archive

## Problem

A move or a new standby copied all retained history, which for a busy account is many times its tables. Backups were one
manual command for each account, so the loss of both copies lost everything since the last one.

## What is stored

The archive holds each account's **commit stream**, the same hash-chained records that replication sends, and not its change log
files. Copies cut their files differently, a slow database's file stays open for days, and `account recover` reuses
positions. A range of the stream is named by the heads (sequence and hash) at its two ends, whoever wrote it.

| Key | Written | Read by |
|---|---|---|
| `cluster` | Once: the cluster's identifier | Every server, around its writes and before it relies on a listing |
| `packs/<server>/…` | Every `upload_interval`, if anything committed: the new records of all the server's accounts | `restore --all` |
| `states/<server>/…` | Every 30 s, if anything changed: each account's archived head | The accounts' next owner |
| `accounts/<id>/commits-…` | A *segment*: when an account has 8 MiB in packs, or after `pack_age` | Everything |
| `accounts/<id>/snapshot-…`, `part-…` | When the log has no base, has outgrown the tables, or the name or timeline has changed | Restores |
| `accounts/<id>/floor-…`, `purged` | Empty markers: where the history begins; the tombstone | Everything |

The keys carry the ranges, times and sizes, so one listing of `accounts/<id>/` is the account's whole index. There is no
manifest to update, and so no conditional write and no lock.

| Option | Why not |
|---|---|
| One object for each account and interval | Requests grow with accounts: 2,500 a minute on a dense server, against 30. |
| Packs only, with a catalog for each server | An account that commits in every interval has 300,000 ranges a week. The catalog must follow moves, and expiry and erasure must rewrite packs. |
| Packs as a short-lived journal, and segments (chosen) | Each record is uploaded twice. In return only the disaster restore depends on packs, and an account's history is deleted by prefix. |

## Invariants

1. **Only applied commits are uploaded.** They are final, so a replaced owner that still uploads writes true history. Its ranges
   overlap its successor's, and readers clip them.
2. **Objects are immutable**, and no two writers choose the same key.
3. **A reader follows hashes.** A chain is built backwards from a head, and every record must name its predecessor's hash.
4. **Timelines.** An owner that finds an `account recover` between the archive's epoch and its own, or an archived head that it
   lacks, begins a timeline with a higher number, and a snapshot. Within a timeline, a sequence identifies a commit. A chain enters an older
   timeline only where the hash matches. `restore --all` takes the highest timeline. An owner that finds a higher epoch stops. A
   recreated account has another identifier, and so another prefix.
5. **Deletion.** A pack is deleted once a listing shows, for each of its accounts, that segments have its unexpired commits, and that the account is restorable without it (`DeletionCheck`).
   Under an account's prefix a marker comes first, a floor or a tombstone, and deletion only removes what the marker has given up. So any
   later update completes an interrupted one. A floor needs an intact snapshot at or above it.
6. **Nothing waits.** No upload keeps history pinned during a request, so a hung archive cannot fill a disk. A move waits for a listing
   no longer than it would take to copy the history, and not at all while an earlier listing is overdue.
7. **P7.** History leaves a copy early only if the copy's own server and one other have each listed it as segments without a gap, each of the
   size that its key states, between two reads of the marker, and up to a head that the account has. Packs never count.

The cluster's identifier is in the directory and in each data directory, so it survives a rebuild. The directory also records that
the marker has been written, so an empty mount point is never initialized a second time.

## Omitting and trimming

The marker alone does not show that the store is shared: the server that wrote it finds it on its own disk too, and a cloned machine has a copy.
Hence the second server. For a new copy, the source lists and then asks the destination. For trimming, each copy writes a `found` marker, and trims up to
the lower of its own and another server's. A standby accepts only an owner's marker, because only the owner knows its open transactions. An only copy never trims.

| Option for a move | Verdict |
|---|---|
| The source trims, and then sends an ordinary snapshot | The least code. But after a failover, idle sessions have yet to replay their transactions, and the repair of the standby would remove the history that they need. |
| The snapshot lacks the files, and the destination removes them from the manifest before it installs it (chosen) | One more flush on the destination. Both sides apply the same function to the same manifest, so they agree on the files. |
| Cut a change log file at the archived commit | [Added later](copy-cost.md#the-archived-part-of-a-current-segment). It saves up to 8 MiB for each database that has committed in the last 5 s. |

A gateway's known sequence is at most 2 s old when it sends a statement, so the last 5 s nearly always cover the receipts of statements outside a transaction.
A gateway that is paused may ask for an outcome much later, and lost its sessions in the first version. Keeping 30 s would add 70 MB to the standard move. Instead,
such a lookup reads the missing receipts from the archive, for at most 2 s. Other sessions do not wait for it.

## Reading through

`AccountHistory` wraps a copy for the operator's commands. Replication uses the copy itself, so it cannot wait for the archive. An open snapshot reads the archive only [where it would otherwise fail](bugs/new_copy_lacks_history_of_running_read.md).
The chain is anchored at the hash before the copy's first record, which settles the timeline. Segment keys begin with their last sequence at a fixed width,
so that a move lists only what the copy still has. A segment's key also has the first fragment of its oldest staged commit. Without that, a floor or a gap
between a transaction's fragments and its commit would leave a commit that is listed and cannot be read.

A disk budget or `log discard` can remove commits that only packs have. The first version then reported a gap and deleted those packs. Now both the reader
and the segment writer take such commits from packs.

## Finding packed commits

**Invariant.** If a pack of a server has commits of an account, then that server's state lists the account with a time that is not before the pack's, or the pack is later than the state,
or earlier than the state's `start_time`. Only the task that writes the packs writes the state, and an entry goes only after a listing has shown that its packs are gone.
A state of `c7f2cd31`, or a damaged one, has no such list, so all of that server's packs are searched. A server whose state is missing is searched only if it holds a copy; it writes the state again within `check_interval`.

| Option | Verdict |
|---|---|
| Search the packs of the current and the previous owner | The first version. It failed after a second move, a restart or a drain. |
| A marker under `accounts/<id>/` at each change of owner | One request for each account of a failover |
| The new owner's state inherits the list of earlier owners | The chain breaks if the account moves on, or the owner fails, before that state is written. |
| Search all packs | Over 10,000 index reads for each server |
| Each server lists the accounts of its own packs (chosen) | No further request on any path of the writer. A search reads each server's state and its last 15 packs. |

## The lag of a new owner

Once it has read the previous position, the new owner takes the lag from the time of the next commit. Until then it assumes that the previous owner reached the archive for as long as it has itself.
That time is in the data directory too, at most 15 upload intervals old. An account for which neither is known counts from its oldest retained commit, once an upload has failed.
The estimate is too low if the previous owner lost the archive earlier than the new one, and the new one cannot read it either. Closing that needs the position in the replication protocol or in the directory.

## Repairs and successors

**Invariant.** A server reports a lost pack until a listing shows that each of its accounts is restorable as far without it. It asks other owners with `erasures/repair-ID`, since every server lists that prefix anyway.
The owner deletes the request when it schedules the segments, and the server repeats it at each check. A call to the owner would need the directory's record of each account, and retries across moves.

**Invariant.** `superseded-TIME-SUCCESSOR` is written only once the archive has the successor's restore commit, so one of the two accounts is always restorable. Archiving an ordinary drop for the lost account
was rejected, because the procedure needs it back live.

## Idle accounts

The first version listed every account at each start and takeover, and opened those that had committed within `pack_age`. A local state file would have
helped only restarts. The state object also serves failovers: an account whose head equals the published one needs no request and stays closed.
The reader adds the packs that the server has written since. That also shows an owner that has started from an old disk: it then stops for
`account recover`, or begins a new timeline if the directory is as old. The first version compared only with segments, and so could continue a timeline whose packs held other commits.
A stale state only repeats an upload. One from before a recovery, or with another name, is ignored. Between listings, an owner appends segments from
the end that it remembers, since a week of a busy account has 175,000 keys.

## Erasure

The purge's transaction in the directory also writes `erasures/ID`, and any server turns that into the archive's tombstone. Watching for departed accounts,
as the first version did, lost the tombstone in a crash. Packs are rewritten by the server that wrote them, or by the first server once that one is removed.
A snapshot is a copy of table files, which can hold overwritten rows until a compaction; erasure removes the history, not those remnants.

## Checks

A third of the simulator's seeds run the archive against a store that fails, is slow, applies failed writes late, or shows one host an empty directory.
Crashes, pauses and partitions also strike before and after a server's n-th request. Without retention, the history check reads each change log from position 1
through segments alone. Every such seed ends with a restore from the archive alone.
`run_defects.py` plants three defects here: omitting commits that no segment has, deleting a pack before its segments, and expiring the base snapshot. Seeds 7, 100 and 61 found them.

## Cost

`bench/run archive archive-dense` measures the lag and the cost. In scaled-down runs on a loaded machine, the highest lag was 2.0 to 2.6 s, and throughput varied too much to compare.
A profile of the owner under autocommit writes gave zstd 2.3% of the samples, and all bulk and blocking threads, flushes included, 5.5%.

At saturation on an idle machine the lag reached 8.6 to 10.7 s. One fiber read and compressed all accounts of a pack, on a thread of low priority, and each of its reads from a file and each larger block
took two thread switches. Eight fibers do that now, the longest reads first. On a busy machine at 25,000 to 28,000 commits/s, the highest lag of one run each was 3.4 s with one fiber and 2.6 s with eight.

On the dense server, two runs of 6 s on an idle machine had a lag of 3.7 s, and cost 9 and 12% of the throughput, which **misses** the 5%. In a profile on a busy machine, zstd took 1.8% of the owner's samples,
the rest of the archiver 1.4%, and the bulk threads' yields 0.9%. A pack there has 2,500 blocks of about 4 kB.

| Nanoseconds for each byte of records | 600 bytes | 4 kB | 16 kB | 1 MB |
|---|---|---|---|---|
| Level 1 with a new zstd context for each block, as in those runs | 32.3 | 7.7 | 3.7 | 2.0 |
| Level 1 with one context for each thread (chosen) | 13.1 | 4.4 | 2.8 | 1.8 |
| Level -1, likewise. It drops the entropy coding of literals, which text needs. | 4.5 | 2.9 | 2.9 | 1.6 |

## Open

- Uploads to S3 go through libcurl, and so are not paced like a move's bulk streams.

## Recovering with the archive

An old disk image stopped its account once the archive showed later commits, but `account recover` could only give them up.

**Invariant.** After `account recover --from-archive`, the account has the last archived commit. The command changes no existing copy, and
its only directory write is the recovery's own. A crash before that write leaves one more retired copy.

| Option | Verdict |
|---|---|
| Append the archived commits to the old copy | Cheaper, but impossible once the image has acknowledged a commit of its own, or is missing |
| Restore a new copy, as a witness's server does | Chosen. The old copy is retired, so the existing comparison deletes it or sets it aside. |
| Do so without an operator | Rejected. The archive lags by up to an upload interval, so later commits may be lost, and the real disk may return. |
| Do so in every `account recover` | Rejected. That command is also how an operator chooses one of two histories, and it must work while the archive is down. |
| Consult the archive before an owner serves | Rejected. Every restart would then wait for the archive. |

That option, `--from-archive`, was [removed](removed-features.md) with its tests. `account recover` now [takes the archived commits itself](bugs/recover_discards_archived_commits.md).
