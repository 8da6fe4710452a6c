# `UPPER` and `LOWER` left newer letters unchanged

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/case_conversion_ignores_collation_version.sql`
- Found by: The independent check "follow-up of SQL leads".
- Symptom: Under `unicode_520_ci` and `uca1400` collations, letters added after Unicode 3 kept their case.
- Cause: There was one case table.
- Fix: `CaseMapping` adds each version's differences, generated from MariaDB.
- Test: `tests/integration/queries/text_matching.sql`
- Cost: None.
