-- check_constraint_checks disables the checks of tables, but not the CHECK OPTION of a view.
CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n > 0), settings JSON);
CREATE VIEW v AS SELECT * FROM t WHERE id < 10 WITH CHECK OPTION;
INSERT INTO t VALUES (1, -1, '{}');
SET check_constraint_checks = 0;
INSERT INTO t VALUES (1, -1, '{}');
INSERT INTO t VALUES (2, 2, '{'), (3, 3, '{}');
UPDATE t SET n = -3 WHERE id = 3;
INSERT INTO t VALUES (2, 2, '{}') ON DUPLICATE KEY UPDATE n = -2;
INSERT INTO v VALUES (4, -4, '{}');
INSERT INTO v VALUES (11, -11, '{}');
UPDATE v SET id = 12 WHERE id = 4;
SET check_constraint_checks = DEFAULT;
INSERT INTO t VALUES (5, -5, '{}');
UPDATE t SET n = -9 WHERE id = 3;
SELECT * FROM t ORDER BY id;
