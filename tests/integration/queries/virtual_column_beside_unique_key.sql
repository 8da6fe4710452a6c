CREATE TABLE links (id INT PRIMARY KEY, parent INT, code INT, KEY (code), FOREIGN KEY (parent) REFERENCES links (code));
ALTER TABLE links ADD UNIQUE (parent), ADD doubled INT AS (id * 2);
INSERT INTO links (id, parent, code) VALUES (1, 1, 1);
