# `log discard` removed commits before their upload

- Status: fixed
- Kind: loss
- Reproducer: the tests
- Found by: the independent check of `c7f2cd31`
- Symptom: After a `log discard` within 2 s of a commit, the archive had a gap, and no command reached the history before it.
- Cause: Nothing kept the commits that the archiver had yet to upload.
- Fix: The owner starts an upload, waits for it, and pins what the archive lacks. The discard first seals the current change log files, so that the pin does not keep them on a busy account. A damaged or incomplete log is discarded even while the archive is down.
- Test: `tests/integration/test_archive_continuity.py`, `test_discard_…`
- Cost: The command waits up to 20 s for the archive, and frees less during an outage. A standby's discard has no such pin.
