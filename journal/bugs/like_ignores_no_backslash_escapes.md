# `LIKE` escaped with a backslash under `NO_BACKSLASH_ESCAPES`

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/like_ignores_no_backslash_escapes.sql`
- Found by: The independent check "applications and outside suites".
- Symptom: A Windows path matched other rows of a `latin1` or binary column.
- Cause: The default escape character ignored the mode.
- Fix: For single-byte character sets, the pattern's backslashes are doubled in that mode, which keeps index
  ranges usable. `ESCAPE ''` is error 1210 there.
- Test: `tests/integration/queries/text_matching.sql`
- Cost: None.
