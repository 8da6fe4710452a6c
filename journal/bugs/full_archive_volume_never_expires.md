# A full archive volume expired nothing

- Status: fixed
- Kind: availability
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`
- Symptom: The archive stayed full for ever, and so took no further commit.
- Cause: Expiry followed the uploads of the same update, and began with a marker that needs a block. A failed upload also stopped the collector.
- Fix: An update that finds no space still expires. Markers are empty, and the collector runs while the volume is full.
- Test: `tests/integration/test_full_archive.py`
- Cost: Only the commits before an uploaded snapshot can expire. A volume that has no free inode stays full.
