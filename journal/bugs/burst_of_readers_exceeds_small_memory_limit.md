# A burst of readers exceeded a small memory limit on an idle machine

- Status: fixed
- Kind: promise
- Reproducer: `tests/integration/test_resource_isolation.py::test_readers_of_values_under_a_mebibyte_stay_within_the_memory_limit[250kB]`, repeated on a machine with free CPUs
- Found by: repeated runs of that test
- Symptom: 900 readers took a server with a limit of 512 MiB to up to 694 MiB, in a quarter to most of the runs, depending on the machine's load.
- Cause: The whole burst fitted into one idle interval of the governor, 100 ms. So the sessions' budget stayed at 256 MiB, and nothing returned the pages of freed allocations under 1 MiB.
- Fix: Below 4 GiB the governor always checks every 10 ms. That alone still gave up to 540 MiB, in 5 of 39 runs. Wherever freed allocations of 1 MiB return their pages at once, those from 128 KiB now do so too, while the sessions hold over 64 MiB.
  That alone gave up to 592 MiB. Both together gave 396 to 437 MiB in 24 runs, on a busier machine.
- Test: The reproducer. It depends on the machine's speed.
- Cost: An idle process with a limit under 4 GiB wakes 100 times a second instead of 10. Under memory pressure, more frees need a system call; that was not measured.
