# `archive status` reported a false gap after `log discard`

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: the independent check of the fixes after `c7f2cd31`
- Symptom: After `log discard` of a busy account, `archive status` reports "the archive lacks sequences" and `--check` fails, although the packs have those commits and `log show` reads them.
- Cause: `AccountWriter::fill_gap` reads the packs only once. If a discard removes further commits meanwhile, it skips them. `append_segments` keeps the gap until the next listing, up to an eighth of `archive.snapshot_interval` later. Release 0.4.0 has the same loop.
- Fix: It reads the packs whenever the copy lacks the next commit, and skips only what it has asked them for.
- Test: `tests/integration/test_discard_during_upload.py::test_discard_during_a_segment_upload_causes_no_gap[True]`
- Cost: None.
