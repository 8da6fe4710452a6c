# A diverged copy that returns after retention is not set aside

- Status: open
- Kind: loss
- Reproducer: `cluster/retention_lets_diverged_copy_be_deleted.py`
- Found by: The independent check of the directory fixes.
- Symptom: After `account recover --accept-data-loss` and retention, the returning copy was neither set aside
  nor logged. Seen once; its deletion is inferred.
- Cause: `lacks_commit` counts a commit that is no longer retained as present.
- Fix: Not attempted yet.
- Test: `tests/known_bugs/test_known_bugs.py::test_reproducer_passes`
- Cost: None.
