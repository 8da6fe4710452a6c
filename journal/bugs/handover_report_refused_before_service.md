# A new owner refused the report that frees its sessions from a silent owner

- Status: fixed
- Kind: promise
- Reproducer: `bench/run dense-pause --repeats 1 --seconds 3 --cpus 2 --scale 0.1 --idle-accounts 4000`, with each visit timed
- Found by: a developer
- Symptom: While the owner was paused, the standby took an idle account over 8 to 15 ms after a first visit began, but the login took 110 to 130 ms.
- Cause: A session stops waiting for a silent owner when the reply to its gateway's handover report says that the route results from a takeover. The new owner publishes its route before it serves,
  and the report follows 3 ms later. It was refused, since the owner had yet to attach its witness, and the next one came after 100 ms. Sessions of busy accounts could lose the same time.
- Fix: The report waits up to 100 ms for the account's service, as it already did for the sessions of the new owner's own process.
- Test: `HandoverReportTest.OwnerThatIsAboutToServeReportsItsTakeover`. The simulator has no MySQL layer, so it could not show this. [Figures](../cost-of-fixes.md#the-first-visit-to-an-idle-account).
- Cost: None.
