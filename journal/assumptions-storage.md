# Assumptions about RocksDB and the file system

`src/engine/rocksdb/`, `src/wal/`, `src/changelog/log_set.cpp` and `src/base/posix_file_system.cpp`
were read against the source of RocksDB 7.8.3, which is Debian 12's, against the bug fixes that its
`HISTORY.md` lists for all later versions, and against `fsync(2)` and `sync_file_range(2)`. The traps
that fault tests had found before are in [engine-choice.md](engine-choice.md). Those tests inject I/O
errors; both new mismatches need damaged bytes instead.

## Mismatches

| Assumption | What RocksDB does | Fix |
|---|---|---|
| An iterator reports a damaged block | With range tombstones enabled it can lose the error (two fixes in 8.7.0). Reproduced without any tombstone: with the first block of a file damaged, a bulk scan returned 1,705 of 6,000 keys and no error. Bulk scans serve `verify`; queries never enable tombstones. | A bulk scan reads each page without tombstones first, and then applies them to the range that proved readable. It decodes each block twice. |
| Opening a damaged file returns an error | `ReadTablePropertiesHelper` parses the properties block before it checks the checksum. One inverted byte failed an assertion, which would stop the server at every start. | `check_sst_tail` checks the footer's handles and the checksums of the metaindex and properties blocks first. A test inverts every byte of every file in turn. |

Asking the files whether they hold tombstones would save the second pass for most scans, but adds a
second path to a rare operation.

## Confirmed

| Assumption | Source | Result |
|---|---|---|
| A cache-only `Get` never returns a wrong value | `table_cache.cc`, `version_set.cc`, fix in 9.1.0 | It returns an empty value on a *table* cache miss. That cannot occur: `max_open_files = -1` opens every file, and with `paranoid_checks` a failed open fails the version edit. A missing *block* gives `Incomplete`. |
| Of overlapping files in one ingestion, the later wins, and all appear atomically | `external_sst_file_ingestion_job.cc` | They go to level 0 with rising sequence numbers, in one version edit. |
| Ingestion syncs the directory, and tolerates a file system without `ReopenWritableFile` | The same | Yes |
| Ingestion does not race with compaction | `db_impl_compaction_flush.cc`, fixes in 7.10.0 | Compactions wait for it. The two later fixes need a memtable or `CompactRange`, which are unused. |
| `GetLiveFiles` gives files and a `MANIFEST` length that belong together | `db_filesnapshot.cc` | Both are taken under one lock. |
| `EnableFileDeletions()` undoes only our own call | `db.h` | It forces by default, but `flush_mutex_` serializes the callers. |
| A read-only instance deletes nothing; a failed `MANIFEST` write deletes nothing | Fixes in 11.6.0 and 9.5.0 | Both are false in 7.8. The file system adapter refuses the deletions. |
| RocksDB ignores a torn last record of a `MANIFEST` | One simulator seed | Only if the file ends inside it. With a lost sector, it reports a checksum mismatch, and the copy was quarantined. The file system adapter now ends the file at such a record. |
| A damaged `MANIFEST` is noticed | Every byte inverted in turn | Six bytes in record headers look like a torn tail, and the engine opens at an older state. The store compares that state with its checkpoint, and quarantines the copy. |
| `fdatasync` covers a file's size but not its name | `fsync(2)` | Creations and renames are followed by a sync of the directory. |
| A write-back error reaches the writer | `fsync(2)`: it reaches descriptors that were open at the time | WAL, change log and SST files stay open from their write to their sync, and errors of `sync_file_range` count as failed writes. |
| `sync_file_range` makes nothing durable | Its manual page | It is used only to shorten a later `fdatasync`. |
