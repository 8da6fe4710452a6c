# A `BEFORE INSERT` trigger made a default expression NULL

- Status: fixed before any release had it
- Kind: wrong answer
- Reproducer: `total INT DEFAULT (price + fee)`, where the insert omits the `NOT NULL` column `fee` and a trigger sets it
- Found by: the independent check of `5b4d5456`
- Symptom: It stored NULL, or failed with error 1048. MariaDB stores `price`.
- Cause: A missing value is NULL until the triggers have run, and default expressions read that.
- Fix: They read the implicit default, as generated columns do.
- Test: `tests/differential/program_cases/trigger_defaults.sql`
- Cost: None
