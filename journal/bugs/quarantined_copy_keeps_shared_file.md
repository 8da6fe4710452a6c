# A quarantined copy kept a whole shared file, with deleted accounts' data

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`, by reading
- Symptom: The parts of deleted copies stayed on disk for as long as a copy with a damaged part in the same file did.
- Cause: Only readable small tails were rewritten into a newer shared file. A witness's log that had outgrown a small tail kept its first file in the same way.
- Fix: A checkpoint copies the parts of such copies to backlog files of their own, byte for byte.
- Test: `SharedCheckpointTest.ADamagedPartDoesNotKeepTheDataOfADeletedNeighbour`
- Cost: Two syncs for each such part, once. A part that cannot be read at all still keeps its file.
