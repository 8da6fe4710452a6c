# The address of the thread lock count was kept across a change of threads

- Status: fixed
- Kind: other
- Reproducer: `tests/run-sanitized thread -k session_histories`
- Found by: ThreadSanitizer, in the session histories' `LOAD DATA LOCAL`
- Symptom: Reports of a race between `check_suspension()` in `ClientChannel::read_file` and a `SpinLock` on the fiber's previous thread. One report stalled its server for a takeover.
- Cause: `thread_lock_count` was an inline thread-local variable. The compiler computed its address before a loop in which the fiber continues on a worker thread.
  Only the instrumentation used that address: the load itself, and each of the 2,622 accesses in a release build for x86-64, was relative to `%fs`. Nothing obliges a compiler to that. The count only decides a log message.
- Fix: The variable is private to `suspension_check.cpp`, and its accessors are not inline.
- Test: `tests/integration/test_session_histories.py` under ThreadSanitizer. A unit test that resumes a fiber on another thread passed without the fix, also with `-fPIC`, and was not kept.
- Cost: One call in each lock and unlock of a `SpinLock` or `ThreadMutex`, and in each check. An uncontended pair took 0.1 to 1.0 ns more than its 12 ns in a scratch program; throughput was not measured.
