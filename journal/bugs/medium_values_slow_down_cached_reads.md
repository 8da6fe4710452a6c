# Values of 256 KiB to 1 MiB made scans of a cached table ten times slower

- Status: fixed
- Kind: other
- Reproducer: `medium_values_slow_down_cached_reads.py`
- Found by: an independent check of [the charge for such values](small_statements_exceed_server_memory.md)
- Symptom: A scan of 300 flushed rows, of which 10 had 400 kB, took about ten times the CPU time.
- Cause: Such a value is charged to its reader, so its page stayed out of the range cache, and each scan copied it again on a blocking thread.
- Fix: The reader that loads the page is still charged, and the range cache gets an uncharged copy, unless the sessions exceed their memory budget.
- Test: `EngineTest.RepeatedScanOfMediumValuesStaysOnTheEventLoop`
- Cost: A miss copies the value twice. A reader that finds the page in the cache is not charged for it, also after its eviction. A point read of such a value that misses the caches still leaves the event loop.
