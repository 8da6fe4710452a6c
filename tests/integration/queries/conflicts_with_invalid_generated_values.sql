-- An upsert or REPLACE validates the generated values of the existing row, and of all later rows.
CREATE TABLE levels (id INT PRIMARY KEY, amount INT UNIQUE, note INT, small TINYINT AS (amount));
INSERT INTO levels (id, amount) VALUES (1, 1000);
INSERT INTO levels (id) VALUES (1) ON DUPLICATE KEY UPDATE amount = 2;
INSERT INTO levels (id) SELECT 1 ON DUPLICATE KEY UPDATE id = 1;
INSERT IGNORE INTO levels (id) VALUES (1) ON DUPLICATE KEY UPDATE note = 3;
REPLACE INTO levels (id, amount) VALUES (2, 1000);
UPDATE levels SET amount = 1;
INSERT INTO levels (id, amount) VALUES (2, 1000), (1, 2) ON DUPLICATE KEY UPDATE amount = VALUES(amount);
INSERT INTO levels (id, amount) VALUES (1, 3), (3, 1001) ON DUPLICATE KEY UPDATE amount = VALUES(amount);
REPLACE INTO levels (id, amount) VALUES (1, 2), (4, 1002);
REPLACE INTO levels (id, amount) VALUES (1, 1003);
SELECT * FROM levels;
CREATE TABLE ratios (id INT PRIMARY KEY, divisor INT, ratio INT AS (6 / divisor) STORED);
INSERT IGNORE INTO ratios (id, divisor) VALUES (1, 0);
REPLACE INTO ratios (id, divisor) VALUES (1, 2);
SET sql_mode = '';
REPLACE INTO ratios (id, divisor) VALUES (1, 3);
SELECT * FROM ratios;
