# `restore --all` reports lost sequences if a running cluster replaces a pack

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: The archive's cluster still runs, and replaces a pack with segments during the restore. The restore fails with "the archive lacks sequences" and suggests an earlier `--to-time`, although nothing is lost. This was seen in 2 of 221 runs with `archive.pack_age = 1s`; the test forces the order.
- Cause: `plan_restore` lists the archive once, and a listed pack that is gone counts as lost.
- Fix: After a failed read, the server lists the archive again and repeats each account whose packs or segments were replaced, with at most five listings. A deleted pack after the target time fails the attempt too, since it may have a password change.
- Test: `tests/integration/test_open_restore_bugs.py::test_restore_reads_the_segment_that_replaces_a_pack`
- Cost: A server that meets a damaged object lists the archive and reads its indexes once more.
