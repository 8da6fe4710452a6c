# A bucket with Object Lock would refuse every upload

- Status: fixed
- Kind: availability
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: Read in the code: AWS requires `Content-MD5` or a checksum header in such a bucket.
- Cause: The client sent neither.
- Fix: Each upload has `Content-MD5`.
- Test: `tests/restores/test_seeded_restores.py` on S3, whose proxy refuses an upload without the header. It was not run against AWS.
- Cost: One MD5 pass over each uploaded byte.
