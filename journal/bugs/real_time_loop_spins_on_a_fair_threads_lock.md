# A real-time loop spun for up to a second on a lock of a fair thread

- Status: fixed
- Kind: hang
- Reproducer: `bench/run dense-pause --cpus 2` beside other load; intermittent
- Found by: a developer
- Symptom: After 2 of 11 pauses, two loops of the resumed server each ran one fiber for 0.12 to 0.94 s of CPU time. Its peers took it for lost, and first visits waited for up to 740 ms.
  Stalls of 0.1 to 0.2 s also occurred while accounts were created.
- Cause: `perf` caught one of the latter: the loop spent 160 ms in `pthread_rwlock_wrlock()` under `SSL_free()`, while handshakes on fair threads used the same lock of OpenSSL. glibc spins there without
  a bound until another writer has finished a step, and a `SCHED_RR` thread keeps a fair one from its CPU. Only the loop itself enforced its limit of 20 ms, between iterations. The governor needed a whole sample
  above 90%, which takes up to a second in an idle process. The stalls after a pause were not profiled, but a resumed server closes many connections and accepts new ones.
- Fix: The governor enforces the 20 ms too, every 25 ms. That covers a loop's spins in any library, such as RocksDB's and jemalloc's. The WAL's thread still has only the limit on its load.
- Test: `RealTimeTest.GovernorDemotesAThreadThatDoesNotReturnToItsLoop`, which is skipped without the permission for `SCHED_RR`.
- Cost: The governor of an idle process wakes 40 times a second instead of twice. Such a spin can still last 45 ms.
