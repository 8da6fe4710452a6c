-- 1. FLOOR of a negative difference of unsigned decimals is 0.
CREATE TABLE prices (low DECIMAL(6,3) UNSIGNED, high DECIMAL(6,3) UNSIGNED);
INSERT INTO prices VALUES (0, 1);
SELECT FLOOR(low - high) FROM prices;
-- 2. A minus sign and a space are valid JSON.
SELECT JSON_VALID('- ');
