# `ALTER TABLE` truncated a fraction to an `ENUM` or `SET`

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: A comparison with MariaDB.
- Symptom: 1.5 became the first member, and in MariaDB the second.
- Cause: The copy used the rule of an assignment.
- Fix: A change of type rounds.
- Test: `tests/integration/queries/fractions_altered_to_members.sql`
- Cost: None.
