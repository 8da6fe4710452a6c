DROP TRIGGER IF EXISTS missing;
DROP PROCEDURE IF EXISTS missing;
/*!50003 DROP FUNCTION IF EXISTS `missing` */;
DROP EVENT IF EXISTS missing;
DROP SEQUENCE IF EXISTS missing;
DROP TRIGGER missing;
DROP PROCEDURE missing;
DROP EVENT missing;

CREATE TABLE item (item.id INT AUTO_INCREMENT PRIMARY KEY, price INT, total INT) `PAGE_COMPRESSED`='ON' `page_compression_level`=9 `ENCRYPTED`=NO;
ALTER TABLE item MODIFY item.price BIGINT, CHANGE item.total item.total BIGINT, ADD item.extra INT;
ALTER TABLE item DROP item.extra;
INSERT INTO item (price) VALUES (1), (2), (3) /*!40100 ON DUPLICATE KEY UPDATE price = 0 */;
/*!40000 SELECT */ price FROM item;
/*!40000 SELECT price FROM item */;
SELECT price FROM item /*!40000 LOCK IN SHARE MODE */;
UPDATE item SET price = 5 /*! WHERE id = 2 */;
DELETE FROM item /*M!100100 WHERE id = 1 */;

-- A new AUTO_INCREMENT column starts at 1, and a redefined one keeps its counter.
ALTER TABLE item DROP id, ADD id INT AUTO_INCREMENT, DROP PRIMARY KEY, ADD PRIMARY KEY (id);
SELECT * FROM item;
ALTER TABLE item AUTO_INCREMENT = 50;
ALTER TABLE item MODIFY id SMALLINT AUTO_INCREMENT;
INSERT INTO item (price) VALUES (7);

-- With a subquery on the same table, every assignment reads the old row.
UPDATE item SET price = price + 1, total = price * 2 WHERE id IN (SELECT MAX(id) FROM item);
SELECT * FROM item;
UPDATE item SET price = price + 1, total = price + (SELECT SUM(price) FROM item);
SELECT * FROM item;

-- A view never reads or writes a temporary table.
CREATE VIEW price_view AS SELECT id, price FROM item;
SELECT * FROM price_view;
CREATE TEMPORARY TABLE item (id INT, price INT);
INSERT INTO item VALUES (1, 1000);
SELECT * FROM price_view;
CREATE VIEW outer_view AS SELECT * FROM price_view;
CREATE VIEW invalid_view AS SELECT * FROM item;
INSERT INTO outer_view VALUES (9, 9);
UPDATE price_view JOIN item USING (id) SET price_view.price = item.price;
LOCK TABLES price_view WRITE;
DELETE FROM price_view WHERE id = 2;
UNLOCK TABLES;
CREATE TEMPORARY TABLE price_view (other INT);
SELECT * FROM outer_view;
DROP TEMPORARY TABLE item;
SELECT * FROM item;

SELECT @@innodb_buffer_pool_size > 0, @@key_buffer_size > 0, @@table_open_cache > 0, @@ft_min_word_len;
SELECT variable_value >= 0 FROM information_schema.global_status WHERE variable_name IN ('UPTIME', 'QUESTIONS', 'BYTES_SENT');

-- Clauses that only tune storage, or that MariaDB ignores.
CREATE TABLE tuned (id INT PRIMARY KEY, a TEXT /*M!100301 COMPRESSED*/ CHARACTER SET latin1 COLLATE latin1_bin DEFAULT NULL, b INT, c INT, KEY (c) IGNORED, FOREIGN KEY (b) REFERENCES tuned (id) MATCH FULL ON DELETE SET DEFAULT) INSERT_METHOD=NO;
INSERT INTO tuned VALUES (1, 'a', NULL, 1), (2, 'b', 1, 2);
DELETE FROM tuned WHERE id = 1;
SELECT COLLATION(a) FROM tuned WHERE c = 2;
