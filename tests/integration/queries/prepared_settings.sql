CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, n TINYINT, s VARCHAR(20));
-- A prepared statement keeps its syntax, and runs in the current sql_mode.
SET sql_mode = 'PIPES_AS_CONCAT';
PREPARE s FROM 'INSERT INTO t VALUES (?, ?, ''é'' || ''x'')';
SET sql_mode = 'STRICT_ALL_TABLES,NO_AUTO_VALUE_ON_ZERO';
EXECUTE s USING 5, 500;
EXECUTE s USING 0, 1;
EXECUTE IMMEDIATE 'SET STATEMENT sql_mode = '''' FOR INSERT INTO t VALUES (6, 500, NULL)';
-- Its text keeps its character set, whereas parameters have the current one.
PREPARE c FROM 'SELECT HEX(''é'') a, COLLATION(''é'') b, HEX(?) c, COLLATION(?) d';
EXECUTE c USING 'é', 'é';
SET NAMES latin1;
EXECUTE s USING 7, 1;
EXECUTE c USING 'é', 'é';
PREPARE l FROM 'INSERT INTO t VALUES (8, 1, ?), (9, 1, ''é'')';
SELECT HEX(GROUP_CONCAT(s ORDER BY id SEPARATOR 'é')) g FROM t;
SET NAMES utf8mb4;
EXECUTE l USING 'Иван';
SELECT id, n, HEX(s) FROM t;
