# An erasure counted as complete while a removed server's packs remained

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: After a purge and a later `remove-server`, no erasure was pending, and the rows stayed in that server's packs for hours.
- Cause: The first server looked at removed servers only until its own part was done.
- Fix: It remembers which servers were registered then, and reopens the erasure if one has gone, or if it has become the first server since. It checks that every minute, and for each `archive status`.
- Test: `tests/integration/test_archive_damage.py`, `test_erasure_includes_the_packs_of_a_server_that_is_removed_later`
- Cost: One more read of the directory for each check, while erasures exist.
