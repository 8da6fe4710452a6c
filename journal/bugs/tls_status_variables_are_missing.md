# A client could not ask whether its connection is encrypted

- Status: fixed
- Kind: wrong answer
- Reproducer: `tls_status_variables_are_missing.sql`
- Found by: The independent check of applications.
- Symptom: `Ssl_cipher` did not exist, and `have_ssl` was `YES` without a certificate.
- Cause: TLS ends at the gateway, and the owner knew only whether it was in use.
- Fix: The session's header has the gateway's offer, the version and the ciphers. A gateway of the previous release
  sends none, so its sessions read `DISABLED` and empty values.
- Test: `tests/integration/test_protocol.py::test_status_describes_the_tls_of_the_gateway`
- Cost: About 1.5 KB in the header of a forwarded session that uses TLS.
