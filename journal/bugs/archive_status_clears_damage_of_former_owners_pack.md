# A damaged pack was deleted although nothing had replaced its commits

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: After a move, the former owner reported the damage, deleted the pack and cleared the problem.
- Cause: It took the repair for done once its own accounts had segments.
- Fix: It asks each other owner for segments, with a marker under `erasures/`. The problem stays until `DeletionCheck` finds them. If the pack's index is lost, the server's state names the accounts.
- Test: `tests/integration/test_archive_damage.py`, `test_new_owner_replaces_a_damaged_pack_of_its_predecessor`
- Cost: One listing for each account of a lost pack. An owner of `c7f2cd31` ignores the marker, so the problem stays for up to `archive.pack_age`.
