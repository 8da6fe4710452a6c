-- Conditions that are also tested earlier: on names in the catalog, and in a column's collation.
CREATE TABLE users (id INT PRIMARY KEY, login VARCHAR(9), old_login VARCHAR(9) CHARSET latin1, KEY (login), KEY (old_login));
CREATE TABLE Users_2 (id INT);
CREATE TABLE posts (id INT);
INSERT INTO users VALUES (1, 'ann', 'é'), (2, 'Ann', 'É'), (3, 'ann ', 'e'), (4, NULL, NULL);
SELECT id FROM users WHERE login = BINARY 'ann';
SELECT id FROM users WHERE BINARY 'ann ' = login AND id > 0;
SELECT id FROM users WHERE NOT login = BINARY 'ann';
SELECT id FROM users WHERE old_login = BINARY 'e';
SELECT p.id FROM users p LEFT JOIN users u ON u.id = p.id + 1 WHERE u.login = BINARY 'Ann';
UPDATE users SET id = 9 WHERE login = BINARY 'Ann';
SELECT table_name FROM information_schema.tables WHERE table_schema = DATABASE() AND table_name LIKE 'user%';
SELECT table_name FROM information_schema.tables WHERE table_schema = DATABASE() AND table_name NOT LIKE 'user%';
SELECT table_name, column_name FROM information_schema.columns WHERE table_schema IN (DATABASE(), 'none') AND table_name IN ('posts', 'Users_2');
SELECT u.id, t.table_name FROM users u LEFT JOIN information_schema.tables t ON t.table_schema = DATABASE() AND t.table_name LIKE 'p%' AND u.id = 1;
-- Existing rows keep the time of the alteration.
SET timestamp = 1700000000.25, time_zone = '+02:00';
ALTER TABLE users ADD seen TIMESTAMP(1) NOT NULL DEFAULT CURRENT_TIMESTAMP(1), ADD joined DATETIME DEFAULT NOW(), ALGORITHM = INSTANT;
SET timestamp = 1800000000, time_zone = '+00:00';
INSERT INTO users (id) VALUES (5);
ALTER TABLE users ADD KEY (seen);
SELECT id, seen, joined FROM users FORCE INDEX (seen) WHERE seen > '2000-01-01';
