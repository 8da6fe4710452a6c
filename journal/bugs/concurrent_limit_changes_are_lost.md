# Concurrent `account limits` commands overwrote each other

- Status: fixed
- Kind: wrong answer
- Reproducer: `operations/concurrent_limit_changes_are_lost.py`
- Found by: The independent check "operator's tools".
- Symptom: All exited with 0, and a limit was missing.
- Cause: The limits were read and written in separate transactions.
- Fix: One transaction reads them with a lock, and writes them.
- Test: `tests/integration/test_admin_commands.py::test_concurrent_limit_changes_all_take_effect`
- Cost: None.
