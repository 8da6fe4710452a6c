# The first login to a closed account with damaged files got error 1053, although its standby took over

- Status: fixed
- Kind: client error
- Found by: a lead of the independent checks
- Symptom: The login that opened the account failed. Later ones reached the standby.
- Cause: The open's error went to the client, as if no other copy could serve.
- Fix: An owner that has a standby reports an unreadable copy as `kNotOwner`, so the gateway waits for the takeover.
- Test: `tests/integration/test_damaged_owner.py::test_first_login_to_a_closed_damaged_account_reaches_the_standby`
- Cost: If the standby cannot take over either, the client gets its error only after `routing_timeout`.
