-- Strict mode refuses a foreign key that could cascade NULL into a NOT NULL column.
CREATE TABLE parents (optional INT, required INT NOT NULL, KEY (optional), KEY (required));
CREATE TABLE refused (code INT NOT NULL, FOREIGN KEY (code) REFERENCES parents (optional) ON UPDATE CASCADE);
CREATE TABLE children (optional INT, required INT NOT NULL, FOREIGN KEY (optional) REFERENCES parents (optional) ON UPDATE CASCADE, FOREIGN KEY (required) REFERENCES parents (required) ON UPDATE CASCADE);
ALTER TABLE children ADD FOREIGN KEY (required) REFERENCES parents (optional) ON UPDATE CASCADE;
ALTER TABLE children MODIFY optional INT NOT NULL;
ALTER TABLE children ADD PRIMARY KEY (optional);
ALTER TABLE parents MODIFY required INT;
CREATE TABLE tree (code INT, parent INT, KEY (code), FOREIGN KEY (parent) REFERENCES tree (code) ON UPDATE CASCADE);
ALTER TABLE tree CHANGE code number INT, MODIFY parent INT NOT NULL;
CREATE TABLE cleared (code INT, FOREIGN KEY (code) REFERENCES parents (required) ON DELETE SET NULL);
ALTER TABLE cleared MODIFY code INT NOT NULL;
-- Another ON DELETE action than RESTRICT exempts the key.
CREATE TABLE deleted (code INT NOT NULL, FOREIGN KEY (code) REFERENCES parents (optional) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE kept (code INT, FOREIGN KEY (code) REFERENCES parents (optional) ON DELETE NO ACTION ON UPDATE CASCADE);
ALTER TABLE kept MODIFY code INT NOT NULL;
-- A dump's mode accepts such a key, and its tables remain alterable.
SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO';
CREATE TABLE loaded (code INT NOT NULL, FOREIGN KEY (code) REFERENCES parents (optional) ON UPDATE CASCADE);
SET sql_mode = DEFAULT;
ALTER TABLE loaded MODIFY code INT NOT NULL DEFAULT 1, ADD note INT;
ALTER TABLE parents MODIFY optional INT DEFAULT 1;
INSERT INTO parents VALUES (1, 1);
INSERT INTO loaded VALUES ();
UPDATE parents SET optional = 2;
UPDATE parents SET optional = NULL;
SELECT * FROM loaded;
-- Without foreign_key_checks, only a new table's keys are checked.
SET foreign_key_checks = 0;
CREATE TABLE unchecked (code INT NOT NULL, FOREIGN KEY (code) REFERENCES parents (optional) ON UPDATE CASCADE);
CREATE TABLE altered (code INT NOT NULL);
ALTER TABLE altered ADD FOREIGN KEY (code) REFERENCES parents (optional) ON UPDATE CASCADE;
-- A self-reference is checked against the child's former column, with or without foreign_key_checks.
CREATE TABLE nodes (id INT NOT NULL, parent INT NOT NULL, KEY (id), FOREIGN KEY (parent) REFERENCES nodes (id) ON UPDATE CASCADE);
ALTER TABLE nodes MODIFY id INT NULL;
ALTER TABLE nodes MODIFY id INT NULL, MODIFY parent INT NULL;
SET foreign_key_checks = 1;
ALTER TABLE nodes MODIFY id INT NULL, MODIFY parent INT NULL;
ALTER TABLE nodes MODIFY parent INT NULL;
ALTER TABLE nodes MODIFY id INT NULL;
-- The table would lose the clustered index that a foreign key needs.
CREATE TABLE trees (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES trees (id));
ALTER TABLE trees DROP PRIMARY KEY;
CREATE TABLE forests (id INT NOT NULL, parent INT, UNIQUE KEY id (id), FOREIGN KEY (parent) REFERENCES forests (id));
ALTER TABLE forests DROP KEY id;
