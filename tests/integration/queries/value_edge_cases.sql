-- ALTER TABLE rounds a floating-point number for BIT; INSERT truncates it.
CREATE TABLE levels (low FLOAT, high DOUBLE);
INSERT INTO levels VALUES (1.5, 1.9), (2.5, 0.5), (-0.4, NULL);
ALTER TABLE levels MODIFY low BIT(10), MODIFY high BIT(10);
INSERT INTO levels VALUES (1.5e0, 1.9e0);
SELECT low + 0, high + 0 FROM levels;
-- A column created from MAX keeps its display width.
CREATE TABLE flags (flag TINYINT(1));
CREATE TABLE maxima SELECT MAX(flag) AS flag, COALESCE(MAX(flag)) AS wide FROM flags;
CREATE VIEW minima AS SELECT MIN(flag) AS flag FROM flags;
SELECT TABLE_NAME, COLUMN_NAME, COLUMN_TYPE FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name IN ('maxima', 'minima');
-- DEFAULT() reads a constant expression in the column's type.
CREATE TABLE files (content BLOB DEFAULT 'é', share DECIMAL(5,2) DEFAULT (1 / 3), note TEXT DEFAULT (NULLIF('a', 'a'))) CHARSET latin1;
INSERT INTO files (content) VALUES (DEFAULT), (DEFAULT(content));
UPDATE files SET content = CONCAT(content, DEFAULT(content));
SELECT HEX(content), HEX(DEFAULT(content)), DEFAULT(share) * 3, DEFAULT(note) FROM files;
-- A decimal is compared exactly with a subquery's constant text.
CREATE TABLE shares (parts INT, label VARCHAR(9));
INSERT INTO shares VALUES (1, '0.0313'), (2, NULL);
SELECT parts, parts / 32 IN (SELECT '0.03125' FROM shares), parts / 32 IN (SELECT '0.0313' FROM shares) FROM shares;
SELECT parts, parts / 32 > ANY (SELECT '0.03125' FROM shares), parts / 32 >= ALL (SELECT '0.0313' FROM shares) FROM shares;
SELECT parts, parts / 32 = (SELECT MAX(label) FROM shares), parts / 32 = (SELECT label FROM shares other WHERE other.parts = shares.parts) FROM shares;
