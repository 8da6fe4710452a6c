# `drain` ended while the server had the only second copy of commits

- Status: fixed
- Kind: loss
- Reproducer: Stop a standby, write 20 MB without an archive, retire the witness as documented, and lose the owner.
- Found by: the independent check of `cbeb94a1`
- Symptom: `drain` and `remove-server` succeeded without a warning, and the commits were lost with the owner's disk.
- Cause: A drain counted only owners and standbys.
- Fix: It also waits until the server has deleted its witness logs, which it does once no record names them. [`remove-server` checks for them too](remove_server_forgets_needed_witness.md).
- Test: `tests/faults/test_second_failure.py::test_drain_waits_until_a_standby_has_the_commits_of_a_witness`
- Cost: A drain can wait for another server's standby, and then up to 10 s for its next look at the record.
