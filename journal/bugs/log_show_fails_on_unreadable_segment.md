# `log show` failed on an unreadable segment beside an intact standby

- Status: fixed
- Kind: promise
- Reproducer: `storage/log_show_fails_on_unreadable_segment.py`
- Found by: the independent storage check
- Symptom: The command printed no commit and exited with the code `internal`.
- Cause: The admin protocol had no name for an I/O error, so the command did not try the standby.
- Fix: The protocol has the code `io_error`.
- Test: `tests/integration/test_disk_faults.py::test_log_show_reads_an_unreadable_segment_from_the_standby`
- Cost: None.
