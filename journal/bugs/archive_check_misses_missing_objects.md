# `archive status --check` passed although a snapshot or its part was missing

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: a review of the seeded restore test, which only corrupted a running cluster's objects
- Symptom: The times that only this snapshot covered could not be restored, and no check reported it. Name records were never checked, and a lost copy of a login change was not written again.
- Cause: The check read only the objects of the chain, which omits incomplete snapshots. Parts without a manifest look like an interrupted upload.
- Fix: The check reports incomplete snapshots and reads the name records. An empty `uploaded-` object attests each manifest and name record. The check rewrites the missing login changes of each segment that it reads, also in an archive of release 0.4.0. That release's manifests have no such object, so their loss stays unnoticed.
- Test: `tests/integration/test_archive_damage.py::test_check_reports_an_object_that_only_an_earlier_time_needs`, `test_check_rewrites_the_copy_of_a_login_change`; `tests/restores/test_seeded_restores.py::test_check_reports_or_repairs_each_missing_object`
- Cost: One more request for each snapshot and each change of a name.
