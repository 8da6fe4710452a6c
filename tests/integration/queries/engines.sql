-- Engines other than InnoDB keep only the index of a foreign key.
CREATE TABLE owner (id INT PRIMARY KEY) ENGINE=MyISAM;
CREATE TABLE pet (id INT PRIMARY KEY, owner_id INT, CONSTRAINT by_owner FOREIGN KEY (owner_id) REFERENCES owner (id) ON DELETE CASCADE) ENGINE=myisam ROW_FORMAT=FIXED;
CREATE TABLE visit (pet_id INT, note VARCHAR(9), FOREIGN KEY (pet_id) REFERENCES missing (id)) ENGINE=Aria;
CREATE TABLE queue (pet_id INT, FOREIGN KEY (pet_id) REFERENCES pet (id)) ENGINE=HEAP;
INSERT INTO owner VALUES (1);
INSERT INTO pet VALUES (1, 1), (2, 99);
INSERT INTO visit VALUES (99, 'x');
INSERT INTO queue VALUES (99);
DELETE FROM owner;
SELECT * FROM pet;
SHOW CREATE TABLE pet;
SHOW CREATE TABLE visit;
SHOW CREATE TABLE queue;
ALTER TABLE pet DROP FOREIGN KEY by_owner;
ALTER TABLE pet ADD FOREIGN KEY (id) REFERENCES owner (id), ADD name CHAR(3);
CREATE TABLE pet_copy LIKE pet;
CREATE TABLE pet_query AS SELECT * FROM pet;
SELECT table_name, engine, row_format FROM information_schema.tables WHERE table_schema = DATABASE();
SELECT engine, support FROM information_schema.engines WHERE engine IN ('InnoDB', 'MyISAM', 'Aria', 'MEMORY');
ALTER TABLE queue ADD note TEXT;
ALTER TABLE queue ADD note CHAR(9), ADD FULLTEXT (note);

-- An InnoDB child does not see a parent of another engine.
CREATE TABLE bill (owner_id INT, FOREIGN KEY (owner_id) REFERENCES owner (id) ON DELETE CASCADE);
SET foreign_key_checks = 0;
CREATE TABLE bill (owner_id INT, FOREIGN KEY (owner_id) REFERENCES owner (id) ON DELETE CASCADE);
INSERT INTO bill VALUES (1), (2);
SET foreign_key_checks = 1;
INSERT INTO owner VALUES (1), (2);
INSERT INTO bill VALUES (1);
DELETE FROM owner WHERE id = 1;
SELECT * FROM bill;
ALTER TABLE owner ENGINE=InnoDB;
DELETE FROM owner WHERE id = 2;
SELECT * FROM bill;
ALTER TABLE owner ENGINE=MyISAM;
ALTER TABLE bill ENGINE=Aria;
ALTER TABLE bill DROP FOREIGN KEY bill_ibfk_1;
ALTER TABLE bill ENGINE=Aria;
ALTER TABLE bill ENGINE=InnoDB, ADD FOREIGN KEY (owner_id) REFERENCES owner (id);
SHOW CREATE TABLE bill;

SET default_storage_engine = unknown;
SET default_storage_engine = myisam;
SELECT @@default_storage_engine, @@storage_engine, @@default_tmp_storage_engine;
CREATE TABLE by_default (a INT);
SHOW CREATE TABLE by_default;
CREATE TEMPORARY TABLE scratch (a INT, FOREIGN KEY (a) REFERENCES owner (id));
SHOW CREATE TABLE scratch;
SET default_tmp_storage_engine = MEMORY;
CREATE OR REPLACE TEMPORARY TABLE scratch (a INT);
SHOW CREATE TABLE scratch;
SET default_tmp_storage_engine = DEFAULT, storage_engine = DEFAULT;
SELECT @@default_storage_engine, @@default_tmp_storage_engine;

-- MyISAM numbers each group of a key separately.
CREATE TABLE line (invoice CHAR(2), number INT AUTO_INCREMENT, PRIMARY KEY (invoice, number));
CREATE TABLE line (invoice CHAR(2), number INT AUTO_INCREMENT, PRIMARY KEY (invoice, number)) ENGINE=MyISAM;
INSERT INTO line (invoice) VALUES ('a'), ('b'), ('A'), ('ab');
INSERT INTO line VALUES ('b', 7), ('b', NULL), ('c', 0);
DELETE FROM line WHERE number = 8;
INSERT INTO line (invoice) VALUES ('b');
SELECT *, LAST_INSERT_ID() FROM line;
SHOW CREATE TABLE line;
ALTER TABLE line ENGINE=InnoDB;
