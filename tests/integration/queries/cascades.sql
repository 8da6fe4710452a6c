-- A cascade computes generated columns and their indexes, and leaves ON UPDATE columns alone.
CREATE TABLE team (id INT PRIMARY KEY);
CREATE TABLE player (id INT PRIMARY KEY, team_id INT, is_free INT AS (team_id IS NULL), label VARCHAR(20) AS (CONCAT(is_free, '/', IFNULL(team_id, '-'))), changed DATETIME DEFAULT '2020-01-01' ON UPDATE CURRENT_TIMESTAMP, KEY (is_free), UNIQUE (team_id, id), FOREIGN KEY (team_id) REFERENCES team (id) ON DELETE SET NULL ON UPDATE CASCADE);
CREATE TABLE goal (team_id INT, player_id INT, code INT AS (team_id * 100 + player_id), FOREIGN KEY (team_id, player_id) REFERENCES player (team_id, id) ON UPDATE CASCADE ON DELETE CASCADE);
INSERT INTO team VALUES (1), (2), (3), (4);
INSERT INTO player (id, team_id) VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 2);
INSERT INTO goal (team_id, player_id) VALUES (1, 1), (2, 2), (4, 4);
DELETE FROM team WHERE id = 1;
UPDATE team SET id = 8 WHERE id = 2;
REPLACE INTO team VALUES (3);
INSERT INTO team VALUES (4) ON DUPLICATE KEY UPDATE id = 9;
SELECT * FROM player;
SELECT id FROM player FORCE INDEX (is_free) WHERE is_free = 1;
SELECT * FROM goal;

-- No check or STORED column may depend on a column that a cascade sets.
ALTER TABLE player ADD CHECK (team_id > 0);
ALTER TABLE player ADD CHECK (is_free < 2);
ALTER TABLE player ADD doubled INT AS (team_id * 2) STORED;
ALTER TABLE player ADD CHECK (id > 0);
CREATE TABLE coach (team_id INT CHECK (team_id > 0), next_id INT AS (team_id + 1) STORED);
ALTER TABLE coach ADD FOREIGN KEY (team_id) REFERENCES team (id) ON UPDATE CASCADE;
CREATE TABLE scout (a INT, team_id INT AS (a + 1) STORED, FOREIGN KEY (team_id) REFERENCES team (id) ON DELETE SET NULL);
ALTER TABLE coach ADD FOREIGN KEY (team_id) REFERENCES team (id) ON DELETE CASCADE;

-- The primary key continues a secondary index.
CREATE TABLE seat (number INT, hall INT, code INT, PRIMARY KEY (number, hall), KEY (hall), UNIQUE (code));
CREATE TABLE ticket (hall INT, number INT, FOREIGN KEY (hall, number) REFERENCES seat (hall, number) ON DELETE CASCADE);
CREATE TABLE label (code INT, number INT, FOREIGN KEY (code, number) REFERENCES seat (code, number));
CREATE TABLE invalid (code INT, hall INT, FOREIGN KEY (code, hall) REFERENCES seat (code, hall));
INSERT INTO seat VALUES (1, 10, 100), (2, 10, 200), (3, 20, 300);
INSERT INTO ticket VALUES (10, 1), (10, 2);
INSERT INTO ticket VALUES (10, 3);
INSERT INTO label VALUES (300, 3);
INSERT INTO label VALUES (300, 1);
DELETE FROM seat WHERE number = 1;
DELETE FROM seat WHERE number = 3;
SELECT * FROM ticket;

-- With foreign_key_checks off, an index can be dropped before its replacement exists.
CREATE TABLE club (id INT PRIMARY KEY);
CREATE TABLE fan (club_id INT, KEY old_index (club_id), FOREIGN KEY (club_id) REFERENCES club (id) ON DELETE CASCADE);
INSERT INTO club VALUES (1);
DROP INDEX old_index ON fan;
SET foreign_key_checks = 0;
DROP INDEX old_index ON fan;
SET foreign_key_checks = 1;
INSERT INTO fan VALUES (1);
INSERT INTO fan VALUES (2);
DELETE FROM club;
ALTER TABLE fan ADD age INT;
CREATE INDEX new_index ON fan (club_id, age);
DELETE FROM club;
SELECT * FROM fan;
