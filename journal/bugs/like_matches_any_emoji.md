# `LIKE` with one emoji matched every emoji

- Status: fixed
- Kind: loss
- Reproducer: `sql/like_matches_any_emoji.sql`
- Found by: The independent check "applications and outside suites".
- Symptom: Under `utf8mb4_unicode_ci` and its languages, a `DELETE` for one emoji deleted the rows with any.
- Cause: `LIKE` compared weights, and Unicode 4.0.0 has one for all characters above U+FFFF.
- Fix: `LIKE` compares those characters by code point. Keys are unchanged.
- Test: `tests/integration/queries/text_matching.sql`
- Cost: None.
- Stored data: A write whose `LIKE` pattern has an emoji may have hit rows with other emojis. `log show` has
  the before image of each row that such a statement changed or deleted.
