# A `BEFORE INSERT` trigger read 0 instead of NULL

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/before_insert_trigger_reads_zero_for_null.sql`
- Found by: The independent check of `c7f2cd31`.
- Symptom: `IFNULL(NEW.c, …)` supplied no value for an omitted column, or for NULL in an `AUTO_INCREMENT`
  column.
- Cause: Implicit defaults were stored before the triggers ran.
- Fix: Such columns stay NULL until the triggers have run, also in `LOAD DATA`.
- Test: `tests/differential/test_program_cases.py::test_case[trigger_defaults]`
- Cost: As in MariaDB, a strict `INSERT … SELECT` that omits a column without a default now gets error 1364
  even if a trigger would fill it.
