-- A listed value reads a constant default expression before its column is assigned.
CREATE TABLE t (base INT DEFAULT (2 * 3), total INT DEFAULT (base + 1));
INSERT INTO t (total) VALUES (DEFAULT);
INSERT INTO t (total, base) VALUES (DEFAULT, 1), (base, 2), ((SELECT base), 3);
INSERT INTO t SET base = 9, total = base;
REPLACE INTO t SET total = base * 10;
SELECT * FROM t;
CREATE VIEW reversed AS SELECT total, base FROM t;
INSERT INTO reversed VALUES (base + 100, 4);
CREATE TRIGGER noted BEFORE INSERT ON t FOR EACH ROW SET @base = NEW.base;
INSERT INTO t (total) VALUES (base + 200);
SELECT *, @base FROM t WHERE total > 100;
-- Defaults that depend on the session or on a column are not preset.
CREATE TABLE late (a CHAR(4) DEFAULT (DATE_FORMAT('2020-01-01', '%Y')), b INT DEFAULT (WEEK('2020-02-01')), c DATETIME DEFAULT (FROM_UNIXTIME(5)), d INT DEFAULT (1 + 1), e INT DEFAULT (d * 2), copied TEXT);
INSERT INTO late (copied) VALUES (a), (b), (c), (d), (e);
SELECT copied FROM late;
