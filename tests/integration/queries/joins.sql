CREATE TABLE a (id INT PRIMARY KEY, x INT, s VARCHAR(10), KEY (x), KEY (s));
CREATE TABLE b (id INT PRIMARY KEY, x INT, y INT, KEY (x, y));
CREATE TABLE c (id INT, y INT, t VARCHAR(10));
INSERT INTO a VALUES (1, 1, 'a'), (2, 1, 'B'), (3, 2, 'b'), (4, NULL, NULL), (5, 5, '5');
INSERT INTO b VALUES (1, 1, 1), (2, 2, 1), (3, 2, NULL), (4, NULL, 2), (6, 7, 3);
INSERT INTO c VALUES (1, 1, 'A'), (1, 1, 'A'), (3, 2, 'b '), (NULL, NULL, NULL), (9, 3, '5x');

SELECT * FROM a JOIN b ON a.x = b.x;
SELECT * FROM a, b WHERE a.id = b.id AND b.y IS NULL;
SELECT * FROM a CROSS JOIN b WHERE a.x < b.x;
SELECT * FROM a JOIN b ON a.x <=> b.x;
SELECT * FROM a JOIN b ON a.x = b.x OR a.id = b.id;
SELECT * FROM a JOIN c ON a.s = c.t;
SELECT * FROM a JOIN c ON a.x = c.t;
SELECT * FROM a STRAIGHT_JOIN c ON a.id + 1 = c.y + 1;
SELECT STRAIGHT_JOIN * FROM c, b, a WHERE a.x = b.x AND b.y = c.y;

-- Outer joins, and conditions that do or do not turn them into inner joins.
SELECT * FROM a LEFT JOIN b ON a.x = b.x;
SELECT * FROM a RIGHT JOIN b ON a.x = b.x;
SELECT * FROM a LEFT JOIN b ON a.x = b.x WHERE b.id IS NULL;
SELECT * FROM a LEFT JOIN b ON a.x = b.x WHERE b.y = 1;
SELECT * FROM a LEFT JOIN b ON a.x = b.x WHERE b.y = 1 OR a.id = 4;
SELECT * FROM a LEFT JOIN b ON a.x = b.x WHERE b.y <=> NULL;
SELECT * FROM a LEFT JOIN b ON a.x = b.x WHERE NOT (b.y IS NOT NULL);
SELECT * FROM a LEFT JOIN b ON a.x = b.x WHERE COALESCE(b.y, 1) = 1;
SELECT * FROM a LEFT JOIN b ON a.x = b.x AND a.id = 1;
SELECT * FROM a LEFT JOIN b ON FALSE;
SELECT * FROM a LEFT JOIN b ON TRUE;
SELECT * FROM a LEFT JOIN b ON a.x = b.x LEFT JOIN c ON b.y = c.y;
SELECT * FROM a LEFT JOIN (b JOIN c ON b.y = c.y) ON a.x = b.x;
SELECT * FROM a LEFT JOIN (b LEFT JOIN c ON b.y = c.y) ON a.x = b.x AND c.id IS NULL;
SELECT * FROM a RIGHT JOIN b ON a.x = b.x RIGHT JOIN c ON c.id = a.id;
SELECT * FROM a LEFT JOIN b ON a.x = b.x JOIN c ON c.id = a.id;

-- USING and NATURAL.
SELECT * FROM a JOIN b USING (x);
SELECT * FROM a LEFT JOIN b USING (x, id);
SELECT * FROM a RIGHT JOIN b USING (x);
SELECT * FROM a NATURAL JOIN b;
SELECT * FROM a NATURAL LEFT JOIN b NATURAL RIGHT JOIN c;
SELECT x, a.x, b.x, b.* FROM a LEFT JOIN b USING (x);
SELECT * FROM a JOIN b USING (y);

-- Names.
SELECT id FROM a, b;
SELECT a.nothing FROM a;
SELECT * FROM a, a;
SELECT * FROM a, b JOIN c ON a.id = c.id;
SELECT z.* FROM a;
SELECT * FROM missing;
SELECT *;

-- Hints.
SELECT * FROM a FORCE INDEX (x) WHERE x = 1;
SELECT * FROM a USE INDEX () WHERE x = 1;
SELECT * FROM a IGNORE INDEX (PRIMARY, s) WHERE id > 2 ORDER BY id DESC;
SELECT * FROM a USE INDEX (nothing);
