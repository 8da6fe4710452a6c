# Rare conversions differed from MariaDB

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: A matrix of operand forms, compared with MariaDB.
- Symptom: Quotients lost digits in set operations, in an outer query's `SUM`, and in views that only MariaDB merges. Nested set operations kept other rows. Numbers were read as other times, and a subquery's 30 February was NULL. `@v := x` had the type of `x`. A view's computed columns had no default, and invalid constant defaults were accepted.
- Cause: Operands were rounded before their conversion, nested operations shared the root's types, and an aggregate was built before its query was known. The other rules were missing.
- Fix: Each follows MariaDB. Existing views keep their column defaults until they are created again. `BINARY minutes / 60` keeps a double's digits: MariaDB gives every cast to a string the scale 0, so that `CREATE TABLE … SELECT CAST('1.23456' AS CHAR) + 0` stores 1, which loses data.
- Test: `tests/integration/queries/rare_conversions.sql`, `tests/integration/queries/numbers_as_times.sql`, `tests/integration/queries/default_expressions.sql`
- Cost: `EXTRACT` of a number has new values in stored generated columns.
