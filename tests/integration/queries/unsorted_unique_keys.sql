-- A change of nullability does not sort the keys again, so the row finds its own parent key.
CREATE TABLE links (id INT, parent INT, code INT, UNIQUE (code), UNIQUE (parent), FOREIGN KEY (parent) REFERENCES links (code));
ALTER TABLE links MODIFY parent INT NOT NULL;
ALTER TABLE links MODIFY code INT NOT NULL;
INSERT INTO links (id, parent, code) VALUES (1, 1, 1);
SHOW CREATE TABLE links;
