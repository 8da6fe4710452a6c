# The second of two names in a file became a password

- Status: fixed
- Kind: security
- Reproducer: `while read name; do tenantdb account create $name; done <names`, with two names
- Found by: a review of [the documented limits](../documented-limits.md)
- Symptom: The first account got the second name as its password, and the second account was not created.
- Cause: Only a further line on standard input identified a list.
- Fix: A line is also refused if the file's offset shows that earlier lines have been read. A pipe has no offset, so there the limit remains.
- Test: `tests/integration/test_cli.py::test_last_line_of_a_partly_read_file_is_not_taken_as_a_password`
- Cost: None.
