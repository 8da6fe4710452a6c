# A full log was not replaced on a server near its headroom

- Status: fixed
- Kind: promise
- Reproducer: `FullWitnessTest.FullLogIsReplacedOnAServerWithoutSpareSpace`
- Found by: an independent check of [the shares of witnesses' logs](witness_logs_fill_disk_of_other_tenants.md)
- Symptom: Despite an archive, the account began to commit alone, and did not stop.
- Cause: A log is freed by naming a successor, and only a server with spare disk space could be named. The log therefore grew until its server refused it.
- Fix: The server of a full log may hold its successor without spare space, as a last resort.
- Test: The reproducer
- Cost: None. As before, a server without spare space gets no other new witness, so an account whose log it has refused commits alone until a server has space.
