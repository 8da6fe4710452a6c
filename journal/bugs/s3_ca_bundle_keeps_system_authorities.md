# `AWS_CA_BUNDLE` did not replace the system's authorities

- Status: fixed
- Kind: security
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: A server sent its requests to an endpoint that only the system trusted.
- Cause: libcurl also reads its default directory of authorities.
- Fix: With a bundle, `CURLOPT_CAPATH` is cleared.
- Test: `tests/integration/test_s3_errors.py`, `test_bundle_replaces_the_system_authorities`
- Cost: A bundle that lacks the service's authority now fails.
