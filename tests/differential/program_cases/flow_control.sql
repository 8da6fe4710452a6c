CREATE FUNCTION collatz(n BIGINT) RETURNS INT DETERMINISTIC BEGIN DECLARE steps INT DEFAULT 0;
  next: LOOP IF n = 1 THEN LEAVE next; END IF; SET steps = steps + 1;
  IF n % 2 = 0 THEN SET n = n DIV 2; ITERATE next; ELSEIF n < 0 THEN RETURN NULL; ELSE SET n = 3 * n + 1;
  END IF; END LOOP next; RETURN steps; END
SELECT collatz(27), collatz(-1), COLLATZ(collatz(3)), `collatz`(1)
SELECT collatz(), 1
SELECT missing(1)
BEGIN NOT ATOMIC DECLARE s TEXT DEFAULT ''; DECLARE n INT DEFAULT 0;
  WHILE n < 3 DO SET n = n + 1, s = CONCAT(s, n); END WHILE;
  r: REPEAT SET n = n - 1; IF n = 1 THEN ITERATE r; END IF; SET s = CONCAT(s, 'r'); UNTIL n < 2 END REPEAT;
  FOR i IN 1..3 DO SET s = CONCAT(s, i); END FOR; FOR i IN REVERSE n..2 DO SET s = CONCAT(s, i); END FOR;
  b: BEGIN LEAVE b; SET s = ''; END; SELECT s; END
CREATE PROCEDURE choose(n INT) CASE n WHEN 1 THEN SELECT 'one'; WHEN 2 THEN SELECT 'two'; SELECT 2; END CASE
CALL choose(2)
CALL choose(NULL)
CASE WHEN 0 THEN SELECT 1; WHEN NULL THEN SELECT 2; ELSE SELECT 3; END CASE
IF (SELECT 1) THEN SELECT 1; END IF
IF 'x' THEN SELECT 1; END IF
CREATE PROCEDURE factorial(n INT, OUT r BIGINT)
  IF n = 0 THEN SET r = 1; ELSE CALL factorial(n - 1, r); SET r = r * n; END IF
CALL factorial(1, @r)
SET max_sp_recursion_depth = 10
CALL factorial(10, @r)
CALL factorial(11, @r)
SELECT @r
CREATE FUNCTION recurs(n INT) RETURNS INT RETURN IF(n = 0, 0, recurs(n - 1))
SELECT recurs(1)
CREATE FUNCTION maybe_returns(n INT) RETURNS CHAR(2) BEGIN IF n THEN RETURN n; END IF; END
SELECT maybe_returns(1)
SELECT maybe_returns(0)
SELECT maybe_returns(100)
