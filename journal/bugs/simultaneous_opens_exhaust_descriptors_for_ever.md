# Recovery of many accounts used up the descriptors for good

- Status: fixed
- Kind: hang
- Reproducer: `simultaneous_opens_exhaust_descriptors_for_ever.py`
- Found by: the independent check of disks and operator's procedures
- Symptom: After a crash with 600 accounts under a limit of 1,024, half of the accounts could not commit.
- Cause: Concurrent opens all passed the check before they opened their files. The flush before a close then had no
  descriptor.
- Fix: An open checks the reserve again afterwards, and closes its files if it has taken too much.
- Test: `tests/unit/txn_store/disk_fault_test.cpp::AnOpenFailsIfConcurrentOnesHaveUsedTheDescriptorReserve`
- Cost: One more `poll` call for each open.
