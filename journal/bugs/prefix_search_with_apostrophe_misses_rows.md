# A full-text prefix with an apostrophe missed rows

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/prefix_search_with_apostrophe_misses_rows.sql`
- Found by: The independent check "applications and outside suites".
- Symptom: `+men's*` required another word that starts with s.
- Cause: The short last word was kept as a prefix.
- Fix: It is dropped like other short words, and the wildcard goes to the last word that remains.
- Test: `tests/integration/queries/text_matching.sql`
- Cost: None.
