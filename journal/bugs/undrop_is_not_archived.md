# An undrop soon after the drop did not reach the archive

- Status: fixed
- Kind: loss
- Reproducer: the test
- Found by: the independent checks of 0.4.0
- Symptom: The archive reported no lag, but `restore --all` restored the live account as a dropped one, which is purged after 7 days.
- Cause: The owner adopted the position that it had published before the drop, whose name was right again. It therefore never
  listed the archive, whose newest snapshot had the dropped name.
- Fix: A renamed account adopts no position, and its owner withdraws the published one before it archives the new name.
- Test: `tests/integration/test_archive.py::test_undrop_is_archived`
- Cost: One listing and one more state object for each drop and undrop.
