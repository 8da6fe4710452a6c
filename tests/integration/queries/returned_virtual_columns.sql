-- An invalid VIRTUAL value rejects an inserted row only if RETURNING reads it.
CREATE TABLE tokens (id INT PRIMARY KEY, body VARCHAR(40), token UUID AS (body), label VARCHAR(40) AS (token), number INT AS (body));
INSERT INTO tokens (id, body) VALUES (1, 'a') RETURNING id;
INSERT INTO tokens (id, body) VALUES (2, 'a') RETURNING token;
INSERT INTO tokens (id, body) SELECT 3, 'a' RETURNING label;
REPLACE INTO tokens (id, body) VALUES (4, 'a') RETURNING number + 1;
INSERT INTO tokens (id, body) VALUES (5, '7') RETURNING number;
INSERT IGNORE INTO tokens (id, body) VALUES (6, 'a') RETURNING number;
DELETE FROM tokens RETURNING id, token;
-- The update of an upsert reads every VIRTUAL column.
CREATE TABLE levels (id INT PRIMARY KEY, amount INT, small TINYINT AS (amount));
INSERT INTO levels (id) VALUES (1);
INSERT INTO levels (id) VALUES (1) ON DUPLICATE KEY UPDATE amount = 1000;
SELECT * FROM levels;
