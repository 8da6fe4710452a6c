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
| `accounts/<id>/log-…` | A *segment*: when an account has 8 MiB in packs, or after `pack_age` | Everything |
| `accounts/<id>/snapshot-…`, `part-…` | When the log has no base, has outgrown the tables, or the name or timeline has changed | Restores |
| `accounts/<id>/floor-…`, `dropped-…` | Empty markers: where the history begins; the tombstone | Everything |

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
5. **Deletion.** A pack is deleted once a listing shows that each of its accounts can be restored at least as far without it.
6. **Nothing waits.** No history stays pinned during a request to the archive, so a hung archive cannot fill a disk.

The cluster's identifier is in the directory and in each data directory, so it survives a rebuild. The directory also records that
the marker has been written, so an empty mount point is never initialized a second time.

## Designed, and not built

- **Read-through.** `find_chain` takes any head, so a copy can ask for the chain that ends where its own files begin. A segment's index has each
  database's first position, for `log show`. A staged commit's fragments are found by reading from its staging identifier.
- **P7.** A copy omits or trims only a range that its own server has listed as segments without a gap, each of the size that its key
  states, between two reads of the marker. Packs never count. For a move, the destination lists, within a second, and drops those segments from the snapshot's
  manifest before it installs it. The last commit, and what receipts and open snapshots need, stay. Trimming also needs an object of another server, as proof that the store is shared.
- **Adoption of packs.** A new owner could continue its predecessor's packs instead of opening each recently active account.
- The simulator does not run the archive. It must before anything is omitted or trimmed.
