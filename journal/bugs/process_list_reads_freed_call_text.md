# The process list showed freed memory between the requests of a `CALL`

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: AddressSanitizer, in `test_program_whose_reply_is_lost_takes_effect_once`
- Symptom: The `Info` of a forwarded `CALL` had up to 1 KiB of whatever had reused a freed buffer, which could be another account's request.
- Cause: A suspended call stays in the process list, but the list held a view of its last request's message.
- Fix: The list copies the text when a request ends with a suspension.
- Test: `tests/integration/test_program_recovery.py::test_process_list_shows_a_call_between_its_requests`
- Cost: One copy of at most 1 KiB for each such request.
