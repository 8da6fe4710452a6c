# A large DELETE was refused on a nearly full disk

- Status: fixed
- Kind: promise
- Reproducer: `storage/large_delete_refused_on_nearly_full_disk.py`
- Found by: the independent storage check
- Symptom: 1 MiB below the margin, a DELETE of 30 MB got error 1021.
- Cause: The reservation for a staged transaction ignored that it frees space.
- Fix: That reservation may use half of the margin, like a small delete.
- Test: `tests/unit/txn_store/disk_test.cpp::ASpilledDeleteMayUseHalfOfTheMargin`
- Cost: None.
