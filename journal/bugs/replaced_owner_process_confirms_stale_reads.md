# A replaced owner gave stale reads

- Status: fixed
- Kind: wrong answer
- Reproducer: `cluster/replaced_owner_process_confirms_stale_reads.py`
- Found by: the independent check "follow-up of cluster leads"
- Symptom: The account had moved to the replacement, and the resumed original took that record for its own.
- Cause: Servers identified their peers by name, and a process ignored that its name had passed to another.
- Fix: Each process has a start revision, stored in its incarnation key. Links and the address cache refuse an earlier one, and a process that reads a later one gives up its roles and exits. Every read of a record also reads the incarnation key. The reproducer's second process is now refused. An independent review found that this keeps the promise, and asked for a test of the read itself.
- Test: `tests/simulator/tests/replacement_test.cpp::ReplacementTest.ReplacedOwnerGivesNoStaleRead`
- Cost: One more etcd read for each server every 2 s. The new fields of links and registrations are additive.
