-- A row is still a child while its own cascades run.
CREATE TABLE teams (id INT PRIMARY KEY, leader INT);
CREATE TABLE members (id INT PRIMARY KEY, team INT, FOREIGN KEY (team) REFERENCES teams (id) ON DELETE CASCADE);
ALTER TABLE teams ADD FOREIGN KEY (leader) REFERENCES members (id);
INSERT INTO teams VALUES (1, NULL), (2, NULL);
INSERT INTO members VALUES (7, 1), (8, 2);
UPDATE teams SET leader = 7;
DELETE FROM teams WHERE id = 2;
DELETE FROM teams WHERE id = 1;
SELECT * FROM members;
CREATE TABLE tree (id INT AUTO_INCREMENT PRIMARY KEY, parent INT NOT NULL, code INT NOT NULL, KEY (code), FOREIGN KEY (parent) REFERENCES tree (code) ON DELETE CASCADE);
INSERT INTO tree (parent, code) VALUES (0, 0), (0, 0), (0, 0), (0, 0), (0, 0), (0, 0), (0, 0), (0, 0), (0, 0), (0, 0), (0, 0), (0, 0), (0, 1), (0, 1), (1, 0);
DELETE IGNORE FROM tree WHERE code = 1;
DELETE FROM tree WHERE code = 1;
SELECT COUNT(*) FROM tree;
-- Keys apply in the order of their names.
CREATE TABLE users (id INT PRIMARY KEY);
CREATE TABLE notes (author INT, editor INT, CONSTRAINT second FOREIGN KEY (editor) REFERENCES users (id), CONSTRAINT first FOREIGN KEY (author) REFERENCES users (id) ON DELETE CASCADE);
CREATE TABLE posts (author INT, editor INT, CONSTRAINT late FOREIGN KEY (author) REFERENCES users (id) ON DELETE CASCADE, CONSTRAINT early FOREIGN KEY (editor) REFERENCES users (id));
INSERT INTO users VALUES (1), (2);
INSERT INTO notes VALUES (1, 1);
INSERT INTO posts VALUES (2, 2);
DELETE FROM users WHERE id = 1;
DELETE FROM users WHERE id = 2;
