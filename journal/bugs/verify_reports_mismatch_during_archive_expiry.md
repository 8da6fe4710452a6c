# `verify` reported a mismatch when archived objects expired under it

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: An intact account failed with a missing archived object.
- Cause: Expiry and the deletion of packs ignore readers, and a missing object counted as damage.
- Fix: After such an error `verify` lists the history again. If objects have gone without leaving a gap, the error is transient, and the command starts again.
- Test: `tests/integration/test_archive_damage.py`, `test_verify_starts_again_if_objects_are_replaced_under_it`
- Cost: The verification is repeated. A restore or `log show` still fails in that case, and has to be repeated.
