SET timestamp = 1700000000
CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, n INT NOT NULL, twice INT AS (n * 2) STORED,
  changed DATETIME ON UPDATE NOW(), KEY (n))
CREATE TABLE log (id INT AUTO_INCREMENT PRIMARY KEY, entry TEXT) AUTO_INCREMENT 100
CREATE PROCEDURE note(entry TEXT) INSERT INTO log (entry) VALUES (entry)
CREATE TRIGGER bi BEFORE INSERT ON t FOR EACH ROW BEGIN CALL note(CONCAT_WS(' ', 'bi', NEW.id, NEW.n, NEW.twice));
  IF NEW.n IS NULL AND @fills THEN SET NEW.n = 7; END IF; IF NEW.n = 50 THEN SET NEW.id = 50; END IF; END
CREATE TRIGGER ai AFTER INSERT ON t FOR EACH ROW CALL note(CONCAT_WS(' ', 'ai', NEW.id, new.n, NEW.twice))
CREATE TRIGGER bu BEFORE UPDATE ON t FOR EACH ROW BEGIN CALL note(CONCAT_WS(' ', 'bu', OLD.n, NEW.n, NEW.changed));
  IF NEW.n < 0 THEN SIGNAL SQLSTATE '45000'; ELSEIF NEW.n > 100 THEN SET NEW.n = OLD.n; END IF; END
CREATE TRIGGER au AFTER UPDATE ON t FOR EACH ROW CALL note(CONCAT_WS(' ', 'au', OLD.twice, NEW.twice))
CREATE TRIGGER bd BEFORE DELETE ON t FOR EACH ROW CALL note(CONCAT('bd ', OLD.id, ' ', (SELECT COUNT(*) FROM t)))
CREATE TRIGGER ad AFTER DELETE ON t FOR EACH ROW CALL note(CONCAT('ad ', OLD.id, ' ', (SELECT COUNT(*) FROM t)))
INSERT INTO t (n) VALUES (1), (2)
SELECT LAST_INSERT_ID()
INSERT INTO t (n) VALUES (NULL)
INSERT INTO t () VALUES ()
SET @fills = 1
INSERT INTO t (id, n) VALUES (NULL, NULL)
INSERT INTO t (n) VALUES (50)
SELECT LAST_INSERT_ID()
INSERT IGNORE INTO t (id, n) VALUES (1, 3)
INSERT INTO t (id, n) VALUES (1, 4) ON DUPLICATE KEY UPDATE n = VALUES(n)
INSERT INTO t (id, n) VALUES (1, 4) ON DUPLICATE KEY UPDATE n = VALUES(n)
REPLACE INTO t (id, n) VALUES (2, 2)
SELECT entry FROM log ORDER BY id
DELETE FROM log
UPDATE t SET n = n WHERE id = 2
UPDATE t SET n = 200 WHERE id = 2
UPDATE t SET n = 5 - n
UPDATE IGNORE t SET n = -1
UPDATE t SET n = NULL
UPDATE t SET n = n + 1 WHERE n IN (2, 3, 4, 5) ORDER BY n, id
DELETE FROM t WHERE id > 2
INSERT INTO t (n) SELECT id FROM log
SELECT entry FROM log ORDER BY id
SELECT * FROM t
CREATE TABLE child (id INT, FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE)
INSERT INTO child VALUES (1), (2)
CREATE TRIGGER cd AFTER DELETE ON child FOR EACH ROW SET @order = CONCAT(@order, 'b')
CREATE TRIGGER cd2 AFTER DELETE ON child FOR EACH ROW SET @order = CONCAT(@order, 'd')
CREATE TRIGGER cd3 AFTER DELETE ON child FOR EACH ROW FOLLOWS cd SET @order = CONCAT(@order, 'c')
CREATE TRIGGER cd4 AFTER DELETE ON child FOR EACH ROW PRECEDES cd SET @order = CONCAT(@order, 'a')
CREATE TRIGGER bi AFTER DELETE ON child FOR EACH ROW DO 1
SET @order = ''
DELETE FROM t WHERE id = 1
DELETE child FROM child JOIN t USING (id)
SELECT @order
SELECT trigger_name, event_object_table, action_order, action_statement FROM information_schema.triggers
  WHERE trigger_schema = DATABASE() ORDER BY 1
DROP TABLE child
CREATE TRIGGER cd AFTER INSERT ON t FOR EACH ROW DELETE FROM t
INSERT INTO t (n) VALUES (1)
DROP TRIGGER cd
LOCK TABLES t WRITE
INSERT INTO t (id, n) VALUES (70, 8)
UNLOCK TABLES
RENAME TABLE t TO u
ALTER TABLE u MODIFY n DECIMAL(5,1) NOT NULL FIRST
TRUNCATE u
TRUNCATE log
CREATE VIEW v AS SELECT id, n FROM u
INSERT INTO v (n) VALUES (1.25)
CREATE TABLE copy LIKE u
INSERT INTO copy (n) VALUES (1)
CREATE TRIGGER copy_bd BEFORE DELETE ON copy FOR EACH ROW DO 1
RENAME TABLE u TO swapped, copy TO u, swapped TO copy
SELECT trigger_name FROM information_schema.triggers
  WHERE event_object_schema = DATABASE() AND event_object_table = 'U'
SELECT trigger_name FROM information_schema.triggers WHERE event_object_schema = UPPER(DATABASE())
SELECT trigger_name FROM information_schema.triggers
  WHERE event_object_schema = DATABASE() AND event_object_table = 'u' ORDER BY 1
SELECT trigger_name, event_object_table FROM information_schema.triggers
  WHERE event_object_schema = DATABASE() AND event_object_table LIKE 'c%' ORDER BY 1
RENAME TABLE u TO swapped, copy TO u, swapped TO copy
SELECT trigger_name, event_object_table FROM information_schema.triggers
  WHERE trigger_schema = DATABASE() AND event_object_table <> 'log' ORDER BY 1
SELECT entry FROM log ORDER BY id
ALTER TABLE u DROP twice
INSERT INTO u (n) VALUES (1)
DELETE FROM u
