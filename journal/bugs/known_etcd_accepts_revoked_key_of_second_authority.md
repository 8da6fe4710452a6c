# etcd accepted a revoked key of the second authority

- Status: fixed
- Kind: security
- Reproducer: `guards/known_etcd_accepts_revoked_key_of_second_authority.py`
- Found by: the independent check "follow-up of operator leads"
- Symptom: During the replacement of an authority, a revoked operator key wrote a record.
- Cause: etcd reads only the first revocation list of its file.
- Fix: `certificate merge-lists` writes one list with all entries. A local cluster does that whenever an etcd member starts. At first, concurrent starts shared one temporary file, which the fault tests found.
- Test: `tests/integration/test_credentials.py::test_etcd_refuses_a_key_that_a_second_authority_has_revoked`
- Cost: One more step in the replacement of an authority.
