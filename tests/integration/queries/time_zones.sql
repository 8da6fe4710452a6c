-- In New York, 2023-11-05 01:30:00 occurred twice. The statements run at the second occurrence.
SET time_zone = 'America/New_York', timestamp = 1699165800.25;
CREATE TABLE events (id INT PRIMARY KEY, at TIMESTAMP(2) NULL, created TIMESTAMP NOT NULL DEFAULT CURRENT_TIMESTAMP, changed TIMESTAMP NULL ON UPDATE CURRENT_TIMESTAMP, KEY (at));
INSERT INTO events (id, at) VALUES (1, NOW()), (2, CURRENT_TIMESTAMP(6)), (3, '2023-11-05 01:30:00'), (4, '2023-11-05 01:45:00'), (5, (SELECT NOW())), (6, NULL), (7, 0);
INSERT INTO events (id, at) SELECT 8, NOW();
INSERT INTO events (id, at) SELECT 9, MAX(at) FROM events;
INSERT INTO events (id) VALUES (10), (11);
UPDATE events SET at = NOW() WHERE id = 10;
INSERT INTO events (id) VALUES (11) ON DUPLICATE KEY UPDATE at = NOW(1);
SELECT id, at, UNIX_TIMESTAMP(at), UNIX_TIMESTAMP(created), UNIX_TIMESTAMP(changed) FROM events;
-- A TIMESTAMP is compared with a DATETIME in local time.
SELECT id, at = NOW(), at <=> NOW(), at <> NOW(), at < NOW(), NOW() >= at, at > '2023-11-05 01:40:00', at = created, at <=> NULL FROM events;
SELECT id, at IN (NOW(), '2020-01-01'), at BETWEEN '2023-11-05 01:00:00' AND NOW(), at <= '2023-11-31', at = 0 FROM events;
SELECT id FROM events WHERE at <= NOW();
SELECT id FROM events WHERE created = NOW();
-- 2023-03-12 02:30:00 did not occur.
INSERT INTO events (id, at) VALUES (12, '2023-03-12 02:30:00');
INSERT IGNORE INTO events (id, at) VALUES (12, '2023-03-12 02:30:00');
SELECT at, at = '2023-03-12 02:30:00', at > '2023-03-12 02:30:00.5' FROM events WHERE id = 12;
-- A VIRTUAL column follows the reader's time zone, and a STORED one keeps the writer's.
CREATE TABLE visits (id INT PRIMARY KEY, at TIMESTAMP NULL, seconds INT, local_time DATETIME, day DATE AS (DATE(at)), stored_day DATE AS (DATE(at)) STORED, converted DATETIME AS (FROM_UNIXTIME(seconds)), hour INT AS (IFNULL(HOUR(converted), -1)), unix_time BIGINT AS (UNIX_TIMESTAMP(local_time)));
INSERT INTO visits (id, at, seconds, local_time) VALUES (1, '2021-06-30 22:00:00', 1600000000, '2021-01-01'), (2, NULL, NULL, NULL);
SET time_zone = '+03:00';
SELECT * FROM visits;
SELECT day, COUNT(*) FROM visits WHERE day = '2021-07-01' GROUP BY day;
SELECT events.id, day, hour FROM events LEFT JOIN visits USING (id);
UPDATE visits SET seconds = hour WHERE day = '2021-07-01';
SELECT * FROM visits;
-- A VIRTUAL column may also follow the clock and the locale, unless its stored value could be read.
CREATE TABLE people (born DATE, age INT AS (TIMESTAMPDIFF(YEAR, born, CURDATE())), weekday TEXT AS (DAYNAME(born)));
INSERT INTO people (born) VALUES ('2000-01-01');
SET timestamp = 1900000000, lc_time_names = 'de_DE';
SELECT * FROM people WHERE age = 30;
UPDATE people SET born = '2000-01-01';
ALTER TABLE people ADD KEY (age);
ALTER TABLE people ADD CHECK (age > 0);
ALTER TABLE people ADD next_age INT AS (age + 1) STORED;
ALTER TABLE people ADD locked INT AS (GET_LOCK('a', 0));
SET timestamp = DEFAULT;
SELECT SLEEP(0.01), SYSDATE(6) > NOW(6);
