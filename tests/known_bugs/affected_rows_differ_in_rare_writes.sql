CREATE TABLE parents (id INT PRIMARY KEY);
CREATE TABLE children (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES parents (id) ON DELETE CASCADE);
INSERT INTO parents VALUES (0);
INSERT INTO children VALUES (1, 0);
UPDATE IGNORE parents, children SET parent = parent + 3;
DELETE parents, children FROM parents, children WHERE parents.id = parent;
CREATE TABLE files (id INT PRIMARY KEY, body BLOB UNIQUE);
INSERT INTO files VALUES (1, NULL);
REPLACE INTO files VALUES (1, NULL);
