# With the WAL on its own device, a hung data disk never caused a takeover

- Status: fixed
- Kind: hang
- Reproducer: `storage/hung_data_disk_never_fails_over.py`
- Found by: the independent storage check
- Symptom: A commit of 5 MB hung on a frozen file system beside a healthy standby.
- Cause: Only WAL writes were timed.
- Fix: `IoTimer` times every file operation of the store, and the longest one is compared with `disk_timeout`. `status`
  shows the hang as the server's disk problem.
- Test: `tests/unit/txn_store/disk_fault_test.cpp::AHungReadCountsAsADiskDelay`
- Cost: A clock read and two short locks for each file operation that can block.
