# An import misreads the event names and comments of a `latin1` client

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of the fixes after `c7f2cd31`
- Symptom: A `latin1` client has created an event with a non-ASCII name, or an event or routine with a non-ASCII `COMMENT`. The import succeeds, and `fällig` arrives as `fÃ¤llig`. Unless an event with such a name is `ON COMPLETION PRESERVE DISABLE`, the import instead refuses the account with "error 1539: Unknown event".
- Cause: MariaDB's `SHOW CREATE` returns a definition in its `character_set_client`, but an event's header, a routine's return type and `COMMENT`, and a trigger's definer in UTF-8. The import took the whole text to be in the former, and every definer in the latter. So the main login also replaced a non-ASCII definer of a routine or view.
- Fix: The import converts those parts to `character_set_client`, and the definer from it. It finds their ends with the parameters and bodies in `mysql.proc` and `mysql.event`.
- Test: `tests/imports/test_definitions.py::test_non_ascii_parts_of_definitions`
- Cost: A comment that `ALTER PROCEDURE` has set to characters outside that character set is a blocker.
