# `remove-server` accepted the only other full copy of an account

- Status: fixed
- Kind: loss after a second failure
- Reproducer: the test
- Found by: reading
- Symptom: The command succeeded for a stopped standby that had not been replaced yet. Without an archive, the witness is of no use without that disk. Its scan could also miss an account that was undropped meanwhile.
- Cause: It checked only members and witnesses. An undrop can move a record to a page that the scan has read.
- Fix: It refuses a predecessor without `--force`, unless the cluster has only two servers. The scan first lists the dropped accounts, and then looks up those that it has not seen. `account recover --lost-server` shares that scan.
- Test: `tests/faults/test_witness_removal.py::test_predecessor_is_removed_only_with_force`, `AccountScanTest.FindsAnAccountThatAnUndropMovesToAnEarlierPage`
- Cost: One listing of the renamed accounts. An account that is both dropped and undropped during one scan can still be missed.
