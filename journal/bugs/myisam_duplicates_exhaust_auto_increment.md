# Duplicates consumed the ids of MyISAM and Aria tables

- Status: fixed
- Kind: wrong answer
- Reproducer: `myisam_duplicates_exhaust_auto_increment.sql`
- Symptom: Upserts used up a narrow id column, and new rows then got error 167.
- Cause: Every engine reserved ids as InnoDB does: in batches, before the unique keys are checked.
- Fix: A row first locks its other unique keys, and takes one id only if they are free. Returning unused ids was
  rejected, because it leaks under concurrency. Gaps remain after a failed statement of several rows, and after one of
  over 16,384 rows. A statement shares the counter's lock from its first key to its end. Only waiting for that lock
  first let 1 to 2% of upserts deadlock with an `INSERT … SELECT` of the same key.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[myisam_ids]`,
  `tests/integration/test_row_locking.py::test_concurrent_myisam_inserts_of_one_key_succeed`
- Cost: Those keys are looked up twice. Concurrent multi-row upserts and `INSERT IGNORE` can interleave their ids.
