# `EXISTS` on two columns exceeded the query memory

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: The independent check of `6ef244d5`.
- Symptom: An orphan check of 1,200,000 rows got error 1037. Release 0.4.0 answers it, but has the fault for `IN` and for `EXISTS` on one column.
- Cause: The subquery changed from index lookups to a hash table by cost alone, and that table cannot spill.
- Fix: If the lookups are selective, the table is abandoned at a quarter of the query memory, and they continue. A subquery without such an index is still bounded by the query memory.
- Test: `tests/integration/test_query_spilling.py::test_indexed_subquery_beyond_the_memory_limit`
- Cost: A subquery whose keys need between a quarter and all of the memory now uses lookups.
