# `JSON_SEARCH` missed escaped strings

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/json_search_misses_escaped_strings.sql`
- Found by: The independent check "SQL answers".
- Symptom: Text as PHP's `json_encode` writes it was not found.
- Cause: The pattern was matched against the raw text.
- Fix: It is matched against the decoded string.
- Test: `tests/integration/queries/json_comparisons.sql`
- Cost: None.
