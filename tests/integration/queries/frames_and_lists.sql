CREATE TABLE samples (id INT PRIMARY KEY, n INT, letter VARCHAR(3), KEY (n, letter));
INSERT INTO samples WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 90) SELECT id, NULLIF(id * 37 % 11, 0), NULLIF(CHAR(97 + id % 7), 'g') FROM ids;
SELECT id, SUM(n) OVER w, AVG(n) OVER w, COUNT(n) OVER w, SUM(n * 0.5e0) OVER w, MIN(n) OVER w, MAX(letter) OVER w, BIT_XOR(id) OVER w, ROUND(STDDEV_SAMP(n) OVER w, 3) FROM samples WINDOW w AS (PARTITION BY id % 2 ORDER BY id ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING);
SELECT id, SUM(n) OVER w, AVG(n) OVER w, COUNT(n) OVER w, SUM(n * 0.5e0) OVER w, MIN(n) OVER w, MAX(letter) OVER w, BIT_XOR(id) OVER w, ROUND(STDDEV_SAMP(n) OVER w, 3) FROM samples WINDOW w AS (PARTITION BY id % 2 ORDER BY id ROWS BETWEEN 7 PRECEDING AND 3 FOLLOWING);
SELECT id, SUM(n) OVER w, AVG(n) OVER w, COUNT(n) OVER w, SUM(n * 0.5e0) OVER w, MIN(n) OVER w, MAX(letter) OVER w, BIT_XOR(id) OVER w, ROUND(STDDEV_SAMP(n) OVER w, 3) FROM samples WINDOW w AS (PARTITION BY id % 2 ORDER BY id ROWS BETWEEN 2 FOLLOWING AND 5 FOLLOWING);
SELECT id, SUM(n) OVER w, AVG(n) OVER w, COUNT(n) OVER w, SUM(n * 0.5e0) OVER w, MIN(n) OVER w, MAX(letter) OVER w, BIT_XOR(id) OVER w, ROUND(STDDEV_SAMP(n) OVER w, 3) FROM samples WINDOW w AS (PARTITION BY id % 2 ORDER BY id ROWS BETWEEN 5 PRECEDING AND 2 PRECEDING);
SELECT id, SUM(n) OVER w, AVG(n) OVER w, COUNT(n) OVER w, SUM(n * 0.5e0) OVER w, MIN(n) OVER w, MAX(letter) OVER w, BIT_XOR(id) OVER w, ROUND(STDDEV_SAMP(n) OVER w, 3) FROM samples WINDOW w AS (PARTITION BY id % 2 ORDER BY id ROWS CURRENT ROW);
SELECT id, SUM(n) OVER w, AVG(n) OVER w, COUNT(n) OVER w, SUM(n * 0.5e0) OVER w, MIN(n) OVER w, MAX(letter) OVER w, BIT_XOR(id) OVER w, ROUND(STDDEV_SAMP(n) OVER w, 3) FROM samples WINDOW w AS (PARTITION BY id % 2 ORDER BY id RANGE BETWEEN 9 PRECEDING AND 4 FOLLOWING);
-- Lists of eight or more rows are sorted.
SELECT id FROM samples WHERE (n, letter) IN ((1, 'a'), (2, 'B'), (3, 'c '), (4, 'a'), (5, 'e'), ('6', 'b'), (7.5, 'a'), (8, 'd'), (1, 'a'));
SELECT id, (n, letter) IN ((1, 'a'), (2, 'B'), (3, 'c '), (4, 'a'), (5, 'e'), ('6', 'b'), (7.5, 'a'), (8, 'd'), (1, 'a')) AS a, (n + 1, letter) NOT IN ((1, 'a'), (2, 'B'), (3, 'c '), (4, 'a'), (5, 'e'), ('6', 'b'), (7.5, 'a'), (8, 'd'), (1, 'a'), (NULL, 'f'), (9, NULL)) AS b FROM samples;
SELECT a.id FROM samples a LEFT JOIN samples b ON b.id = a.id * 2 WHERE (b.n, b.letter) IN ((1, 'a'), (2, 'B'), (3, 'c '), (4, 'a'), (5, 'e'), ('6', 'b'), (7.5, 'a'), (8, 'd'), (1, 'a'));
SELECT id, IF(id % 2, n, CONCAT(letter, 'X')) IN (1, 'ax', 2, 'bx', 3, 'cx', 4, 'dx', 5, 'ex', 6, 'fx', 7, 'gx', 8, 'hx', 9, 'ix') AS a FROM samples;
-- Anchors and recursive operands, in any number and order.
WITH RECURSIVE nodes (n) AS (SELECT 1 UNION ALL SELECT n * 3 FROM nodes WHERE n < 9 UNION ALL SELECT n * 3 + 1 FROM nodes WHERE n < 9 UNION ALL SELECT n + 8 FROM nodes WHERE n < 4) SELECT * FROM nodes;
WITH RECURSIVE nodes (n) AS (SELECT 5 UNION SELECT n + 1 FROM nodes WHERE n < 9 UNION SELECT 20 UNION SELECT n - 1 FROM nodes WHERE n BETWEEN 2 AND 9) SELECT * FROM nodes;
WITH RECURSIVE nodes (n) AS (SELECT n + 1 FROM nodes WHERE n < 3 UNION ALL SELECT 1) SELECT * FROM nodes;
SELECT 1 UNION ALL SELECT 1 UNION SELECT 2 UNION SELECT 2 UNION SELECT 3 UNION SELECT 1 UNION ALL SELECT 3 UNION ALL SELECT 3 EXCEPT ALL SELECT 2 UNION ALL SELECT 1;
