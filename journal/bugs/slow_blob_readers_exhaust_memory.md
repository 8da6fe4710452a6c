# Readers of a large value exceeded their account's memory limit

- Status: open
- Kind: promise
- Reproducer: `guards/slow_blob_readers_exhaust_memory.py`
- Found by: the earlier reproducers of memory limits
- Symptom: 500 connections that each selected 16 MB took 7.5 GiB, against a limit of 4 GiB.
- Cause: Each request read its value and then waited for a worker slot before it checked any limit.
- Fix: It checks the limits before that wait too. The whole process then peaked at 4,258 and 4,746 MiB in two runs.
  That is partial: on a loaded machine, the reproducer in `tests/known_bugs/` still reached 5,484 MiB.
- Test: `tests/unit/base/resources_test.cpp::ARequestBeyondItsAccountsLimitFailsWithoutWaitingForASlot`
- Cost: none
