# A clone kept a qualifier that followed a slash

- Status: fixed
- Kind: wrong answer
- Reproducer: the tests
- Found by: the independent check of `c7f2cd31`
- Symptom: A procedure with `100/shop.draw_number()` was cloned, and the clone wrote to the original.
- Cause: The check searched the program's bytes, and took a name after `/` for part of an address.
- Fix: It reads tokens in the program's dialect and character set, and searches each decoded string both as text and as tokens.
- Test: `tests/integration/test_selective_restore.py`, `test_clone_is_refused_…`
- Cost: None. A name that a program assembles at run time still escapes the check.
