# An import's fence damaged the text of a latin1 event

- Status: fixed
- Kind: wrong answer
- Reproducer: `import_fence_corrupts_event_text.py`
- Found by: the independent check of `066b1e09` and its successors
- Symptom: After an interrupted switch or `--cancel`, the event wrote other text at the source, and a repeated import copied or refused the damaged event.
- Cause: MariaDB's `ALTER EVENT` stores the session's character set and collation, and keeps the body's bytes.
- Fix: The fence sets both to the event's values, and converts its statement to that character set. The switch is refused if an event is still enabled after the fence. The database's collation is [still replaced](import_fence_replaces_database_collation_of_event.md).
- Test: `tests/imports/test_events.py::test_interrupted_fence_keeps_the_character_set_of_an_event`
- Cost: None. A record that release 0.4.0 wrote keeps its own statements.
