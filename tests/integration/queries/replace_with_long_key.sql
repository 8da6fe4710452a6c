-- An identical row counts once, unless it has a value in a unique BLOB.
CREATE TABLE files (id INT PRIMARY KEY, body BLOB UNIQUE);
INSERT INTO files VALUES (1, NULL), (2, 'a');
REPLACE INTO files VALUES (1, NULL);
REPLACE INTO files VALUES (2, 'a');
