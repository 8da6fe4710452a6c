# Verdicts on the admitted limits of sessions and locks

Each row was an admission in a record or a lead at `c7f2cd31`. "Rerun" means that the named tests pass on the present code.

| Admission | Verdict |
|---|---|
| A first `SELECT` starts the snapshot at another statement than in MariaDB | [Fixed](bugs/impossible_where_takes_snapshot.md), and rerun. The record's 16 forms still start it only here, as MariaDB's manual describes. |
| Preparing `SET STATEMENT`, `SET`, `DO` or `FLUSH` resolves no table | [Fixed](bugs/preparation_skips_nested_queries.md), and rerun |
| The lock history omits gap locks | Reproduced, and kept as [a limit](bugs/replay_misses_lock_use_without_commit.md): the outcome is that of a scan before the insert |
| Computed invalid text matches the zero date | Reproduced, also with a procedure's parameter, and [fixed](bugs/computed_invalid_text_matches_zero_date.md) |
| An owner that fails just after a swap starts to wait leaves no reservation | [A limit](table-replacement-order.md), by reading. Storing the reservation first would let the writes pass during that commit, without any fault. |
| An old owner ignores the account's defaults | Obsolete: `c7f2cd31`, from which a rolling upgrade starts, has them |
| Partial rollbacks keep locks | [Open](bugs/partial_rollback_keeps_locks.md). The unused keys of an upsert and of `UPDATE IGNORE` are now reproduced. |
| A replay waits after over 32 skipped inserts | Reproduced with 40. [The bound](bugs/replay_waits_for_lock_taken_later.md) is now 1,024 for short keys. |
| A replay locks a skipped row that is its own parent | [Fixed](bugs/replay_locks_key_of_skipped_self_reference.md) |
| `CREATE TABLE … SELECT` deadlocks with a swap | [Fixed](bugs/create_select_deadlocks_with_swap.md), and rerun |
| A gap is locked between an insert's check and its write | Reproduced behind a locked parent row; [open](bugs/scan_passes_insert_that_waits_for_parent.md) |
| An in-place restore after `DROP DATABASE` issues an id again | [Fixed](bugs/restore_of_dropped_table_reissues_reserved_id.md), and rerun. The schedule that first showed it was not kept, so it may have been another. |
| Disjoint updates of 490,000 rows deadlock beside a small writer | No error in 28 runs of two such updates beside a writer of one row. An escalation now waits only as a last resort. |
| Error 1833 of self-referencing keys; `FLOAT(7,3)` in `IN` | Settled in [the earlier verdicts](verdicts.md), whose scripts were rerun |
| Writes overtake the swap of a silent gateway | [A limit](table-replacement-order.md): a dead gateway looks the same. The swap then fails with error 1205, and its test checks that no row is lost. |
