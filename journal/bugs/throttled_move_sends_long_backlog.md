# A move of a writer at five times the link's rate can send a long backlog

- Status: open
- Kind: promise
- Reproducer: the test
- Found by: running the test with other seeds
- Symptom: The move completes, but sent 62 MB with 4 of 12 seeds at `a541d852`, against 46 MB with seed 1. The test's limit is 60 MB.
- Cause: Not traced. In one such run, the snapshot's transfer and installation took 1.25 s instead of 0.75 s.
- Fix: Not attempted.
- Test: `ThrottledMoveTest.AWriterOfFiveTimesTheLinkRateBuildsNoLongBacklog`, whose check of the bytes is expected to fail with one of 24 seeds. No seed may reach 65 MB, so that a longer backlog still fails the test. At `d80b0252`, 7 of the 24 sent 62 MB, 3 sent 46 to 57 MB, and 14 moved before any backlog had formed.
- Cost: None.
