# `log show` with unread output kept a dropped or moved account's files

- Status: fixed
- Kind: promise
- Reproducer: `stalled_log_show_keeps_deleted_copy_on_disk.py`
- Found by: the independent check of disks and operator's procedures
- Symptom: The files were still there after 200 s.
- Cause: The request held the copy while it waited up to an hour to write.
- Fix: It waits 60 s. The command resumes when its output is read again.
- Test: `tests/integration/test_history_resources.py::test_unread_log_output_frees_a_moved_copy_and_resumes`
- Cost: After such a pause, the command fails if the account has been dropped.
