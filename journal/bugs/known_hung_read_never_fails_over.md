# A disk that hung on a read never caused a takeover

- Status: fixed
- Kind: hang
- Reproducer: `storage/known_hung_read_never_fails_over.py`
- Found by: the independent storage check
- Symptom: Logins hung for as long as the reads of one SST file did.
- Cause: Only WAL writes were timed.
- Fix: `IoTimer` times every file operation of the store, and the longest one is compared with `disk_timeout`. `status`
  shows the hang as the server's disk problem.
- Test: `tests/unit/txn_store/disk_fault_test.cpp::AHungReadCountsAsADiskDelay`
- Cost: One hung file fails over all of the server's accounts.
