# Name bindings of repeated statements

A replay, and the continuation of a partly received result, repeat a statement at its old snapshot, but resolve its names in the newest
catalog. The fault has released the metadata locks, so a name may [refer to another object](bugs/continued_result_reads_half_filled_table_after_swap.md) by then.

**Invariant:** if a statement is repeated after its client has seen some of its reply, each name that the original had opened refers to the same object. Otherwise it fails with error 1213.

The statement's inputs hold a pair of hashes for each name, also for the tables that its functions can reach:

| Object | Hash |
|---|---|
| Table | Its row space, and the name and field of each column |
| View | Its query |
| Function | For each program that it can reach: the name, parameters, return type, body, `sql_mode`, collations, definer, `SQL SECURITY` and `DETERMINISTIC` |

Releases compare each other's hashes, so a change of them needs a new field. Release 0.4.0 ignores the field, and a statement that it ran is repeated without the check.

Options that were rejected without being built:

- **Compare with the catalog in the snapshot.** It needs no record, but refuses a transaction that first read the table after the swap, and covers no statement without a snapshot.
- **Compare the table's version, or the catalog's.** A move would then end a result because of a new index, or of DDL on another table.
- **Resolve the names in the snapshot.** The replay would write to a table that has been renamed away.
