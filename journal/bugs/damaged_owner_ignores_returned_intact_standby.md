# A damaged owner keeps failing reads although its intact standby has returned

- Status: open
- Kind: promise
- Reproducer: `storage/damaged_owner_ignores_returned_intact_standby.py`
- Found by: The independent check of the storage fixes.
- Symptom: With one damaged SST block on the owner and its standby down for 15 s, reads still gave error 1030
  20 s after the standby's return.
- Cause: Inferred, not traced: the owner has moved on to building another standby, and each snapshot transfer
  fails on the damaged block, 16 times a second. f901cce fails the reads too, without that loop.
- Fix: Not attempted yet.
- Test: `tests/known_bugs/test_known_bugs.py::test_reproducer_passes`
- Cost: None.
