# Time functions differed for an operand that is shown as NULL or zero

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: The differential test, seeds 901288, 5200518, 5200575 and 6100083.
- Symptom: `TIMEDIFF`, `TIME` and `HOUR` of 30 February, and comparisons of its cast, were NULL; MariaDB has values.
  `FROM_UNIXTIME` of a negative quotient that is shown as 0.0000 was the epoch, and is NULL there.
- Cause: In MariaDB the consumer decides whether a cast checks the day, and a decimal zero can have a sign.
- Fix: These consumers bind their operand's raw form (`Expression::get_raw_form`), which casts, `/`, `%`, `CASE` and
  `COALESCE` provide. Values still have no negative zero, so keys are unaffected.
  The first version also kept the sign at scale 0, where MariaDB reads an integer (seed 6500672).
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[hidden_temporal_operands]`
- Cost: None.
- Stored data: Tables with expressions from f901cce keep the former results.
