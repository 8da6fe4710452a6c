# A continued result mixed two signatures of a function

- Status: fixed
- Kind: wrong answer
- Reproducer: `CREATE OR REPLACE FUNCTION` changes only a parameter's type, and waits for a streaming `SELECT` whose owner is killed.
- Found by: The independent check of `9bc05f62`.
- Symptom: The remaining rows came from the new function, without an error. Release 0.4.0 has the bug too.
- Cause: The function's [name binding](../name-bindings.md) covered only the bodies.
- Fix: It also covers each program's name, parameters, return type, `sql_mode`, collations and rights.
- Test: `tests/integration/test_replay_name_bindings.py`
- Cost: A few more hashes for each program when its dependencies are searched (not measured).
