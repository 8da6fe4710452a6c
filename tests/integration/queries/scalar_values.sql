-- A stored quotient keeps the digits that a result would round away.
CREATE TABLE ratios (id INT PRIMARY KEY, text VARCHAR(20), approximate DOUBLE, exact DECIMAL(20,12));
INSERT INTO ratios VALUES (1, 1 / 7, 1 / 7, 1 / 7), (2, 4 / 2, (SELECT 1 / 7), 0), (3, IF(TRUE, 1, 2.50), 0, 0), (4, 1.50 - 1.50, 0, 0), (5, 0 / 3, 0, 0), (6, 0 * 1.5, 0, 0);
INSERT INTO ratios SELECT id + 10, id / 7, id / 7, id / 7 FROM (SELECT 1 AS id UNION SELECT 2) numbers;
INSERT INTO ratios (id, text) VALUES (20, 100000000000000 / 3);
SELECT * FROM ratios;
SELECT (SELECT 1 / 3), (SELECT 1 / 3) * 3, (SELECT id / 3 FROM ratios WHERE id = 1) * 3;
CREATE TABLE masks (id INT, mask BIT(12));
INSERT INTO masks VALUES (1, 65), (2, 300);
SELECT MIN(mask), MAX(mask), CONCAT(MAX(mask)), (SELECT mask FROM masks WHERE id = 1) FROM masks;
SELECT MAX(mask) FROM masks GROUP BY id;
SELECT * FROM (SELECT MAX(mask) FROM masks) largest;
SELECT EXTRACT(DAY_MINUTE FROM '45 07:08:09'), EXTRACT(DAY FROM '12 05:00:00'), EXTRACT(HOUR FROM '2000:01:02'), EXTRACT(DAY_HOUR FROM '-90 05:00:00'), HOUR('2000:01:02'), EXTRACT(DAY FROM '2000:01:02 03:04:05');
SELECT HEX(INET6_ATON('010.000.020.003')), HEX(INET6_ATON('::ffff:010.0.0.01')), IS_IPV4('010.0.0.1'), IS_IPV4('0010.0.0.1'), IS_IPV4('1.2.3.4.');
SELECT - INTERVAL 2 MONTH + '2024-04-30' + INTERVAL 1 DAY, + INTERVAL 1 DAY + DATE '2024-02-28' AS leap_day, -INTERVAL(5, 1, 3);
-- A dump writes a JSON column as text with a check.
CREATE TABLE documents (checked LONGTEXT CHECK (JSON_VALID(checked)), plain LONGTEXT);
INSERT INTO documents VALUES ('[1]', '[1]');
SELECT JSON_ARRAY(checked, plain), JSON_ARRAYAGG(checked), JSON_SET('{}', '$.a', checked) FROM documents;
CREATE TABLE logins (id UUID, latest DATE, first DATE);
INSERT IGNORE INTO logins VALUES ('', '0000-00-00', '2021-02-10');
SELECT id, DATEDIFF(COALESCE(latest, first), '2021-01-01'), DAYNAME(IFNULL(latest, first)), TIMESTAMPDIFF(DAY, IFNULL(latest, first), '2022-01-01'), YEAR(IFNULL(latest, first)) FROM logins;
SELECT STR_TO_DATE('31.2.2021', '%d.%m.%Y') FROM logins WHERE first <= STR_TO_DATE('31.2.2021', '%d.%m.%Y');
UPDATE logins SET latest = STR_TO_DATE('31.2.2021', '%d.%m.%Y');
SELECT UNIX_TIMESTAMP(REPLACE('2020/01/01', '/', '-')) - UNIX_TIMESTAMP(TRIM('2019-12-31 ')), TIME(SUBSTR('x10:00:00', 2)) + 0;
SELECT 'a' COLLATE utf8mb4_uca1400_as_cs REGEXP 'A';
