# A drain waited without saying why

- Status: fixed
- Kind: promise
- Reproducer: In a cluster of three, drain a standby's server of an account with three copies, with standard error redirected.
- Found by: the independent check of `c7f2cd31`
- Symptom: The command waited without any output.
- Cause: The progress bar is only for terminals. It also shows only what the drained server knows, while the owner searches for the replacement.
- Fix: After 10 s without progress, the command prints the reason of the server, or else that of the first account's owner.
- Test: `tests/integration/test_status.py::test_drain_without_a_server_for_the_third_copy_says_why`
- Cost: None.
