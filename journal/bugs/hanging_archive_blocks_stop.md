# SIGTERM did not end a server while the archive's mount hung

- Status: fixed
- Kind: hang
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: The server handed its accounts over within 60 ms, and then ran until it was killed.
- Cause: The stop joins the archiver's tasks, and a request to a hanging mount never returns.
- Fix: After its final checkpoint, a server with an archive waits 15 s for its tasks, and then exits with code 1.
- Test: `tests/integration/test_archive.py::test_server_stops_while_the_archive_hangs`
- Cost: Any other task that hangs at that point also ends the process this way, with an error in the log.
