-- 1. FLOOR of a negative difference of unsigned decimals is 0.
CREATE TABLE prices (low DECIMAL(6,3) UNSIGNED, high DECIMAL(6,3) UNSIGNED);
INSERT INTO prices VALUES (0, 1);
SELECT FLOOR(low - high) FROM prices;
-- 2. A minus sign and a space are valid JSON.
SELECT JSON_VALID('- ');
-- 3. IS NULL misses a zero date in a derived table that is the inner side of an outer join.
CREATE TABLE visits (id INT PRIMARY KEY, moment DATETIME NOT NULL);
INSERT INTO visits VALUES (1, 0), (2, 20240101);
SELECT visits.id, undated.id FROM visits LEFT JOIN (SELECT * FROM visits WHERE moment IS NULL) undated ON undated.id = visits.id;
