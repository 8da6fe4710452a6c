# One failed S3 request in 200 kept `restore --all` from restoring anything

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: Each attempt failed while it read the packs' indexes.
- Cause: No request was repeated.
- Fix: A request is sent up to six times after status 5xx or 429 or a failed connection, with growing random delays. A timeout is not repeated.
- Test: `tests/integration/test_s3_errors.py`, `test_transient_errors_are_retried`
- Cost: An outage is reported up to 1.6 s later.
