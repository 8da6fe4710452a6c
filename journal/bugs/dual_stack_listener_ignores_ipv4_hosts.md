# A dual-stack listener ignored logins' IPv4 hosts

- Status: fixed
- Kind: security
- Reproducer: `guards/dual_stack_listener_ignores_ipv4_hosts.py`
- Found by: the independent check of outside assumptions
- Symptom: On `[::]`, an IPv4 client was refused by logins for its address, and matched `%` in place of a locked
  login.
- Cause: The client's host was `::ffff:127.0.0.1`.
- Fix: A mapped address is converted to IPv4.
- Test: `tests/integration/test_client_dialects.py::test_dual_stack_listener_matches_ipv4_hosts`
- Cost: none
- Stored data: Recreate a login whose host starts with `::ffff:` with the IPv4 form.
