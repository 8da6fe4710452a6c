CREATE TABLE t (id INT PRIMARY KEY, g INT)
INSERT INTO t VALUES (1, 1), (2, 1), (3, 2)
CREATE PROCEDURE assign_both(OUT a INT, OUT b INT) SELECT 4, a + 1 INTO a, b
CALL assign_both(@a, @b)
SELECT @a, @b
CREATE PROCEDURE read_earlier_targets() BEGIN
  DECLARE a, b INT DEFAULT 100;
  DECLARE s, u VARCHAR(40) DEFAULT 'a value that is longer than a short one';
  SELECT id, a + 1 INTO a, b FROM t WHERE id = 2; SELECT a, b; SET a = 100;
  SELECT id, a + id INTO a, b FROM t ORDER BY g - id, id LIMIT 1; SELECT a, b; SET a = 100;
  SELECT SUM(id), a + SUM(id) INTO a, b FROM t; SELECT a, b; SET a = 100;
  SELECT SUM(id), SUM(a) INTO a, b FROM t; SELECT a, b; SET a = 100;
  SELECT SUM(id), a + 1 INTO a, b FROM t GROUP BY g LIMIT 1; SELECT a, b; SET a = 100;
  SELECT SUM(id), a + g INTO a, b FROM t GROUP BY g LIMIT 1; SELECT a, b; SET a = 100;
  SELECT id, a + id AS total INTO a, b FROM t HAVING total > 102; SELECT a, b; SET a = 100;
  SELECT 2, (SELECT COUNT(*) FROM t WHERE id <= a) INTO a, b; SELECT a, b; SET a = 1, b = 2;
  SELECT b, a INTO a, b; SELECT a, b;
  SELECT 1.6, a * 2 INTO a, b; SELECT a, b;
  SELECT s, 'x', CONCAT(s, u) INTO u, s, u; SELECT s, u;
  SET @v = 0; SELECT 7, @v + 1, a INTO @v, a, @w; SELECT a, @v, @w;
  SELECT id + 0, a INTO a, b FROM t;
  END
CALL read_earlier_targets()
SELECT id, @a + id INTO @a, @b FROM t WHERE g = 2
SELECT @a, @b
CREATE PROCEDURE divide(OUT quotient INT) SELECT 1 / 0 INTO quotient
CALL divide(@a)
CREATE PROCEDURE divide_into_user_variable() SELECT 1 / 0 INTO @a
CALL divide_into_user_variable()
SET sql_mode = ''
CREATE PROCEDURE divide_leniently(OUT quotient INT) SELECT 1 / 0 INTO quotient
CALL divide_leniently(@a)
