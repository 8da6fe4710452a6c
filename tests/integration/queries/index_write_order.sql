-- InnoDB appends a new index, and returns to the definition's order when it rebuilds the table.
CREATE TABLE links (id INT PRIMARY KEY, parent INT, code INT, KEY (code), FOREIGN KEY (parent) REFERENCES links (code));
ALTER TABLE links ADD UNIQUE (parent);
INSERT INTO links VALUES (1, 1, 1);
ALTER TABLE links FORCE;
INSERT INTO links VALUES (2, 2, 2);
CREATE OR REPLACE TABLE links (id INT PRIMARY KEY, parent INT, code INT, KEY (code), FOREIGN KEY (parent) REFERENCES links (code));
ALTER TABLE links ADD UNIQUE (parent);
TRUNCATE links;
INSERT INTO links (id, parent, code) VALUES (1, 1, 1);
DELETE FROM links;
CREATE OR REPLACE TABLE links (id INT PRIMARY KEY, parent INT, code INT, KEY (code), FOREIGN KEY (parent) REFERENCES links (code));
ALTER TABLE links ADD UNIQUE (parent);
ALTER TABLE links MODIFY code INT NOT NULL;
INSERT INTO links (id, parent, code) VALUES (1, 1, 1);
DELETE FROM links;
CREATE OR REPLACE TABLE links (id INT PRIMARY KEY, parent INT, code INT, KEY (code), FOREIGN KEY (parent) REFERENCES links (code));
ALTER TABLE links ADD UNIQUE (parent);
ALTER TABLE links ADD note INT;
INSERT INTO links (id, parent, code) VALUES (1, 1, 1);
DELETE FROM links;
CREATE TABLE pairs (id INT PRIMARY KEY, parent INT UNIQUE, code INT UNIQUE, FOREIGN KEY (parent) REFERENCES pairs (code));
INSERT INTO pairs VALUES (1, 1, 1);
-- A unique key keeps its position when its column becomes NOT NULL, which decides an upsert's row.
CREATE TABLE users (id INT PRIMARY KEY, phone INT UNIQUE, card INT UNIQUE, visit_count INT);
ALTER TABLE users MODIFY card INT NOT NULL;
INSERT INTO users VALUES (1, 1, 1, 0), (2, 2, 2, 0);
INSERT INTO users VALUES (3, 1, 2, 0) ON DUPLICATE KEY UPDATE visit_count = 1;
SELECT * FROM users ORDER BY id;
