# The final check of 0.4.1

The final sources in `src/` are those of `27bc6a8e`. Each run was made once, on a machine whose load was 35 to 65 on 32 CPUs.

| Check | Code | Result |
|---|---|---|
| Recorded histories with an independent checker, with one, two and three copies | `27bc6a8e` | No violation in 413,779 operations, 268 faults and 1,224 moves. It reported the loss on a disk that ignores flushes. |
| Scripts under moves, lost replies and kills, compared with a run without faults | `27bc6a8e` | No difference in 118,305 commands |
| `differential --audited`, seeds 5750000 to 5750189 | `27bc6a8e` | No difference in 107,964 statements, apart from 41 known ones |
| Every change and fault at every step of an import's switch | `27bc6a8e` | 1,000 of 1,000 pass |
| `tests/upgrade` with the program of 0.4.0 | `27bc6a8e` | 43 pass, 1 is skipped, and 1 fails as expected |
| The reproducers of earlier releases' bugs and faults | `323d947d`, and `7f3a0b7d` | 362 of 362 pass |
| The reproducers of 0.4.0's bugs | The same | 119 of 120 pass. The other expects an import that is [now refused](bugs/skipped_login_truncates_sealed_table.md). |
| Soak, 1,400 s instead of 1,800 | `dc070f2a` | No violation or growth in 25 rounds and 5,715 moves. The longest stall was 1.24 s. |
| [Sanitizers](fuzzing-and-sanitizers.md) | `a83cb1bc`, `7469ee2b` | One cause of reports, which is fixed. The address run covered half of the tests, and no complete run passed. |
| [The fleet](fleet-archive.md) | `0b3298d3`, `c697e910` | No acknowledged row was lost. False takeovers remain. |

`7f3a0b7d` differs from `27bc6a8e` by [one change of restored passwords](bugs/restore_all_takes_password_of_copy_under_former_name.md), which was undone.

The histories' checker prints the bound of 2 s on stalls without enforcing it, accepts error 1213 during any fault, and has no clones, disk images or clock faults.

## The operator's procedures

An independent check followed the manual with the package of `0b3298d3`, including an upgrade from 0.4.0 under load and an archive on S3. Its nine corrections of the manual and the package were not followed again.
It ran the units through a script instead of systemd, and did not try NFS, an installation from source, an expired certificate or damaged files.

## What remains likely

Every independent check of fresh fixes found regressions, also the last one. Most were in `account recover`, in the passwords of restored and renamed accounts, and in an import's blockers.
More bugs are likeliest there.
