# Defaults were printed with other function names than in MariaDB

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: A comparison with MariaDB.
- Symptom: `CURRENT_DATE` was `current_date()` instead of `curdate()`, which schema comparison tools take for a change.
- Cause: The printer kept the name as written.
- Fix: The parser maps synonyms to MariaDB's names, and date arithmetic is printed as an operator. Existing definitions keep their text. `MOD`, `INSTR`, `ATAN2` and implicit conversions are still printed differently.
- Test: `tests/integration/queries/default_expressions.sql`
- Cost: None.
