# With one copy, a server started from an image under 5 s old serves without the later commits

- Status: open
- Kind: loss
- Reproducer: `storage/known_recent_disk_image_is_not_detected.py`
- Found by: the independent storage check
- Symptom: 20 of 20 commits after the image were gone, without an error.
- Cause: Only the watermark in etcd shows an old disk, and it is renewed every 5 s.
- Fix: Copies of the files, as in the reproducer, are now detected: `wal/durable-end` holds its own birth time until an
  orderly stop, and no copy keeps that time. This needs a file system that records birth times. A block-level image, or
  one written over the original files in place, stays undetected: it is identical to the disk after a power loss at that
  moment. Only a write to another machine before each acknowledgement could tell them apart, which a second copy is; one
  to etcd would break the promise that commits continue without it.
- Test: `tests/integration/test_disk_faults.py::test_copy_of_the_data_directory_is_trusted_only_after_a_stop`
- Cost: With one copy, a data directory that is copied after a crash needs `account recover`, or the removal of
  `wal/durable-end` before its first start.
