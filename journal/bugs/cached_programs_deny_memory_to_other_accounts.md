# An idle account's cached programs denied memory to its neighbours

- Status: fixed
- Kind: promise
- Reproducer: `guards/cached_programs_deny_memory_to_other_accounts.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: After one account had called 40 procedures and disconnected, a neighbour's statements of 10 MB always got error 1037.
- Cause: The cache was bounded by each account's text. Its memory stayed charged to the sessions' share, with no session to evict.
- Fix: `CachedPrograms` charges the memory of each compilation to one quota for the process, an eighth of that share. Beyond it, the largest cache is cleared.
  The quota of table definitions would not do: it is applied at the account's next statement, which an idle account never sends.
- Test: `tests/integration/test_divided_allocations.py::test_cached_programs_of_idle_accounts_are_evicted`
- Cost: A process-wide lock for each compilation, but not for a lookup. Evicted programs are compiled again.
