# `account recover` served an abandoned copy, because it was longer than the server's newer one

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: a test of the lead that a recovery ignores one of two copies on a server
- Symptom: A server has a copy that an earlier recovery has set aside, and a removed standby of the account's later history. A recovery on it served the set-aside copy, without any commit since the earlier recovery. The command reported a possible loss.
- Cause: `choose_recovery_copy()` compared only sequences, which do not order the logs of two lineages.
- Fix: It first compares the number of recoveries before each copy's last commit.
- Test: `test_recovery_prefers_the_newest_lineage_to_a_longer_set_aside_copy` in `tests/faults/test_recovery_from_archive.py`
- Cost: A set-aside copy cannot be chosen while its server has a copy with later commits. It keeps its files. Copies whose last commit is no longer retained are still compared by sequence.
