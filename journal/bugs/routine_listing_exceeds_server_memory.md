# Listing routines or events held all their definitions

- Status: fixed
- Kind: promise
- Reproducer: `guards/routine_listing_exceeds_server_memory.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: With 810 MB of procedures, `SHOW PROCEDURE STATUS LIKE 'one_name'` took over 900 MiB under a limit of 512 MiB.
- Cause: `CatalogStore::list_programs` decoded every definition into one vector, without a preemption point.
- Fix: Listings visit one definition at a time. Every scan of the catalog, and each row of a `SHOW` result, polls the memory limits.
- Test: `tests/integration/test_divided_allocations.py::test_listings_hold_one_program_at_a_time`
- Cost: None known.
