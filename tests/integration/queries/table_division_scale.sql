-- A table's expressions keep the div_precision_increment with which they were defined.
SET div_precision_increment = 12;
CREATE TABLE t (a INT, b INT, quotient DECIMAL(20, 12) AS (a / b) STORED, share DECIMAL(30, 20) AS (a / b), third DECIMAL(30, 20) DEFAULT (a / 3), CHECK (a / b > 0.3333333333));
INSERT INTO t (a, b) VALUES (1, 3);
SELECT * FROM t;
SET div_precision_increment = 4;
INSERT INTO t (a, b) VALUES (2, 3);
SELECT * FROM t;
CREATE TABLE later (a INT);
INSERT INTO later VALUES (1);
SET div_precision_increment = 12;
ALTER TABLE later ADD third DECIMAL(30, 20) DEFAULT (1 / 3), ADD seventh DECIMAL(30, 20) AS (a / 7) STORED;
INSERT INTO later (a) VALUES (2);
SELECT *, DEFAULT(third) FROM later;
CREATE TABLE copied LIKE later;
INSERT INTO copied (a) VALUES (3);
SELECT * FROM copied;
