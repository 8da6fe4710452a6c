CREATE TABLE entries (id INT PRIMARY KEY, amount DECIMAL(8,2), weight DOUBLE, label VARCHAR(20), parent INT, total DECIMAL(8,2));
INSERT INTO entries VALUES (1, 0.35, 0.25, 'x', NULL, 0), (2, 0.35, 0.25, 'x', 1, 0), (3, -0.70, 0.75, 'y', 2, 0), (4, 1.45, 0.5, 'Y', 9, 0);
-- A variable that starts as an integer keeps the fraction or text that the statement assigns.
SET @total = 0;
SELECT @total := @total + amount FROM entries ORDER BY id;
SET @total = 0;
SELECT @total := @total + weight, @total, @total * 1e0 FROM entries ORDER BY id;
SET @total = 0;
SELECT @total := @total + amount, @total, @total + 1, @total * 1.0, CONCAT(@total), @total > 0.3, @total = 1, @total / 2, COALESCE(@total, 0.0), CAST(@total AS DECIMAL(5,2)) FROM entries ORDER BY id;
SET @total = 0.0;
SELECT @total, @total := @total + amount / 7, @total * 2 FROM entries ORDER BY id;
SELECT @total;
SET @total = 0;
UPDATE entries SET total = (@total := @total + amount) ORDER BY id;
SELECT total FROM entries ORDER BY id;
SET @path = 1;
SELECT id FROM entries WHERE FIND_IN_SET(parent, @path) AND LENGTH(@path := CONCAT(@path, ',', id));
SELECT @path;
-- Derived tables assign their variables before the query around them reads one.
SET @count = 0;
SELECT id, @count FROM (SELECT @count := @count + 1 AS position, id FROM entries ORDER BY amount, id) ranked WHERE position = CEIL(@count / 2);
SET @count = 0;
SELECT position, @count FROM (SELECT * FROM (SELECT @count := @count + 1 AS position FROM entries) a LIMIT 3) b;
SELECT position FROM (SELECT @count := @count + 1 AS position FROM entries) a STRAIGHT_JOIN (SELECT @count := 10) initial;
SELECT @count := @count + 1 FROM entries LEFT JOIN (SELECT @count := 0) initial ON TRUE ORDER BY id;
SET @previous = '';
CREATE TABLE changes AS SELECT id, label = @previous AS is_repeated, @previous := label AS label FROM entries;
SELECT * FROM changes;
-- A variable keeps all digits of a quotient.
SET @third = 1 / 3, @mean = (SELECT AVG(amount) FROM entries WHERE id > 1);
SELECT AVG(id), SUM(id) / 9 INTO @a, @b FROM entries WHERE id <> 3;
SELECT @third, @third * 3, @mean, @a, @b;
-- Each execution takes the types of its own parameters.
PREPARE copy FROM 'CREATE OR REPLACE TABLE copies AS SELECT id * ? AS product, ? AS constant FROM entries';
EXECUTE copy USING 1.19, 'autumn';
SELECT * FROM copies;
EXECUTE copy USING 2, 0.5e0;
SELECT * FROM copies;
EXECUTE copy USING @third, DATE '2020-02-29';
SELECT * FROM copies;
-- A new variable takes the collation of its first assignment.
SELECT id, @last = label, @last := label FROM entries, (SELECT @last := '') initial;
-- Text in a variable becomes a number without a warning, which strict mode would make an error.
SET @total = '';
UPDATE entries SET total = (@total := @total + amount) ORDER BY id;
SELECT total FROM entries ORDER BY id;
