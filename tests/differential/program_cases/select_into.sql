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
SET sql_mode = DEFAULT, NAMES utf8mb4
CREATE TABLE items (id INT PRIMARY KEY, total INT, quantity INT, state VARCHAR(10))
INSERT INTO items VALUES (1, 10, 0, 'new'), (2, 20, 0, 'new')
CREATE PROCEDURE read_cached_targets() BEGIN
  DECLARE a INT DEFAULT 1;
  DECLARE s VARCHAR(40);
  SELECT 2, CONCAT(a, '/') INTO a, s; SELECT s; SET a = 1;
  SELECT 2, CONCAT(a + 1, '/') INTO a, s; SELECT s; SET a = 1;
  SELECT 2, LPAD(a, 3, '0') INTO a, s; SELECT s; SET a = 1;
  SELECT 2, LEFT('abc', a) INTO a, s; SELECT s; SET a = 1;
  SELECT 2, LOCATE(a, '12') INTO a, s; SELECT s; SET a = 1;
  SELECT 2, '2' LIKE a INTO a, s; SELECT s; SET a = 1;
  SELECT id, IF(id, a, 'x') INTO a, s FROM items WHERE total = 20; SELECT s; SET a = 1;
  SELECT id, id IN (a, 7) INTO a, s FROM items WHERE total = 20; SELECT s; SET a = 1;
  SELECT 2, (SELECT total FROM items WHERE id = a) INTO a, s; SELECT s; SET a = 1;
  SELECT 2, a + (SELECT total FROM items WHERE id = 1) INTO a, s; SELECT s; SET a = 1;
  SELECT SUM(id), a + 1 INTO a, s FROM items; SELECT s; SET a = 1;
  SELECT id, a + id INTO a, s FROM items WHERE total = 20 ORDER BY RAND(); SELECT s;
  END
CALL read_cached_targets()
SET @a = 1
SELECT 2, CONCAT(@a, '/') INTO @a, @b
SELECT @a + COUNT(*), @a INTO @a, @c FROM items
SELECT @a, @b, @c
CREATE PROCEDURE ignore_early_warnings() BEGIN
  DECLARE a, b INT;
  DECLARE CONTINUE HANDLER FOR SQLWARNING SET b = b;
  SELECT total / quantity, COUNT(*) INTO a, b FROM items WHERE id = 1; SELECT a, b;
  SELECT total / quantity INTO a FROM items ORDER BY RAND() LIMIT 1; SELECT a;
  SELECT EXISTS (SELECT total / quantity FROM items) INTO a; SELECT a;
  SELECT EXISTS (SELECT 1 FROM items WHERE id = 1 AND state = 0) INTO a; SELECT a;
  SELECT (SELECT total / quantity FROM items WHERE id = 1) INTO a;
  END
CALL ignore_early_warnings()
