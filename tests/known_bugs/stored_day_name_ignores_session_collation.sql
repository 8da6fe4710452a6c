-- From the second INSERT on, DAYNAME and DATE_FORMAT have the session's collation.
CREATE TABLE events (created DATE, day_collation VARCHAR(40) DEFAULT (COLLATION(DAYNAME(created))), month_collation VARCHAR(40) DEFAULT (COLLATION(DATE_FORMAT(created, '%M')))) COLLATE utf8mb4_bin;
INSERT INTO events (created) VALUES ('2024-01-01');
INSERT INTO events (created) VALUES ('2024-01-08');
SELECT * FROM events;
