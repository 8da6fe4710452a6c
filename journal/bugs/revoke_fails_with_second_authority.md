# `certificate revoke` failed if its authority was second in `authority.pem`

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of disks and operator's procedures
- Symptom: During the replacement of an authority, the command could not use its private key.
- Cause: It read only the first certificate.
- Fix: It takes the certificate that matches the key.
- Test: `tests/integration/test_admin_commands.py::test_revocation_keeps_the_other_authoritys_list`
- Cost: None.
