# `verify` filled the disk and failed other accounts' commits

- Status: fixed
- Kind: promise
- Reproducer: `operations/verify_uses_disk_headroom.py`
- Found by: the independent check of the operator's tools
- Symptom: On a disk that was 79% full, another account got error 1021 during a `verify`.
- Cause: A scratch replay reserved nothing, and its check knew neither the headroom nor its unflushed bytes.
- Fix: Each flush of a scratch engine reserves its size as a transfer does, so the command fails before it uses the
  headroom. `restore --in-place` shares this code.
- Test: `tests/unit/txn_store/disk_fault_test.cpp::ReplaysShareTheirMemoryAndLeaveTheHeadroomFree`
- Cost: None.
