# A replaced standby registered again and took over with an old copy

- Status: fixed
- Kind: loss
- Reproducer: `cluster/replaced_standby_registers_again_and_takes_over.py`
- Found by: the independent check "follow-up of cluster leads"
- Symptom: The owner and the replacement died, the original resumed, and rows 2 to 4 were lost.
- Cause: Servers identified their peers by name, and a process ignored that its name had passed to another.
- Fix: Each process has a start revision, stored in its incarnation key. Links and the address cache refuse an earlier one, and a process that reads a later one gives up its roles and exits.
- Test: `tests/simulator/tests/replacement_test.cpp::ReplacementTest.ReplacedStandbyNeverTakesOver`
- Cost: One more etcd read for each server every 2 s. The new fields of links and registrations are additive.
