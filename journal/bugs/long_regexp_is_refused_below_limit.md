# Some long regular expressions were refused below the documented limit

- Status: fixed
- Kind: promise
- Reproducer: `sql/long_regexp_is_refused_below_limit.sql`
- Found by: The independent check "outside assumptions".
- Symptom: Patterns of 13,500 characters with a leading option, extended mode or many quantifiers gave error
  1139.
- Cause: Callouts were inserted where the syntax allows none, and filled PCRE's 64 KiB of code.
- Fix: A callout goes before the next item. If the code is still too large, only every 4th, 16th or 64th is
  kept, and a lower match limit bounds the work between them; exceeding that is an error.
- Test: `tests/integration/queries/text_matching.sql`
- Cost: None.
