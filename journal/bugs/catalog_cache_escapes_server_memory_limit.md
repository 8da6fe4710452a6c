# Cached table definitions grew past `limits.server_memory`

- Status: fixed
- Kind: promise
- Reproducer: `guards/catalog_cache_escapes_server_memory_limit.py`
- Found by: The independent check "guards and bad input".
- Symptom: After 1,300 large definitions were read from short connections, a neighbour got error 1037.
- Cause: The catalog cache had no bound, and cached plans kept definitions that their size did not include.
- Fix: Beyond a quarter of the sessions' memory, a cache of over 2 MiB is replaced by an empty one. That alone
  freed nothing: plans now count their large definitions too. An idle session still keeps the cache that it
  last loaded.
  The pool of definitions sweeps its expired entries by their bytes instead of their count.
- Test: `tests/integration/test_catalog_memory.py::test_cached_definitions_stay_within_the_memory_limit`
- Cost: Accounts beyond the bound load definitions again.
