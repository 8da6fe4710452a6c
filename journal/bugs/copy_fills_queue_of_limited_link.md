# A copy over a link of 1 Gbit/s stalled clients for 5 s

- Status: fixed
- Kind: promise
- Reproducer: `unshare --net bench/run move --real-network`
- Found by: the measurements of moves under a host's conditions
- Symptom: The standard move stalled its clients for 5 s, and the neighbours' median latency rose from 0.4 to 20 ms.
- Cause: The bulk lanes kept a queue of 20 ms on the link. Each of a transaction's six round trips crossed it, so 32 connections fell behind their schedule.
- Fix: [All bulk sockets to one host keep to a rate that builds no queue](../link-pacing.md).
- Test: `RateControllerTest.UsesTheLinkAndKeepsItsQueueShort`
- Cost: A copy leaves about a tenth of the link unused.
