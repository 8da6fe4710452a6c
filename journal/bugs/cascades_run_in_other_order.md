# A cascade deleted rows that MariaDB protects, or was refused where MariaDB runs it

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: Generated cycles of foreign keys, compared with MariaDB.
- Symptom: Deleting a team cascaded to the member that the team itself references with `RESTRICT`; MariaDB gives
  error 1451. With a cascading and a restricting key to one parent, either server could refuse what the other ran.
  On f901cce, 113 of 2,000 generated cases differed.
- Cause: InnoDB applies keys by referenced index and then by name, before it changes the row's later indexes. Here
  they applied by table and declaration, after the whole row was written.
- Fix: Keys apply in InnoDB's order, and a row remains a child while its own cascades run. None of 5,000 generated
  cases differs.
  The first attempt ordered the keys of upgraded tables by name alone, which the independent check found. They use the
  definition's order of indexes (`test_upgraded_table_applies_keys_in_index_order`, which needs `OLD_TENANTDB`).
  Their cycles still differed in 44 of 600 generated schemas, until an order on which definition and creation agree
  counted as known. One error number differs now; f901cce differed in 119.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[cascade_order]`
- Cost: Statements that MariaDB refuses now give error 1451, also on existing tables.
- Stored data: Every constraint held. The change log has the deleted rows.
