# A regular expression did not match a long value

- Status: fixed
- Kind: loss
- Reproducer: `sql/regexp_heap_limit_misses_matches.sql`
- Found by: The independent check "outside assumptions".
- Symptom: A repeated group over 240 KB gave no match, so `DELETE ... NOT REGEXP` deleted the row.
- Cause: A heap limit of 64 MiB, whose error counted as no match.
- Fix: PCRE's allocations pass the statement's memory limit, and fail with error 1037 beyond it.
- Test: `tests/integration/queries/text_matching.sql`
- Cost: A match may use the statement's whole memory limit.
- Stored data: `REGEXP` and `REGEXP_REPLACE` may have missed matches in values over about 200 KB. `log show`
  has the before image of each row that such a statement changed or deleted.
