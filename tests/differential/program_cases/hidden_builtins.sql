CREATE TABLE t (id INT PRIMARY KEY, note TEXT)
INSERT INTO t VALUES (1, 'a')
CREATE FUNCTION bin_to_uuid(id BINARY(16)) RETURNS TEXT RETURN 'stored'
CREATE FUNCTION uuid_to_bin(id TEXT) RETURNS TEXT RETURN CONCAT('stored ', id)
CREATE FUNCTION regexp_like(a TEXT, b TEXT, flags TEXT) RETURNS INT RETURN 7
CREATE FUNCTION any_value(n INT) RETURNS INT BEGIN INSERT INTO t VALUES (n, 'written'); RETURN -n; END
SELECT bin_to_uuid(UNHEX(MD5('a'))), `uuid_to_bin`('b'), REGEXP_LIKE('a', 'b', 'i'), 'a' REGEXP 'b'
CREATE VIEW v AS SELECT uuid_to_bin(note) AS plain, `uuid_to_bin`(note) AS quoted FROM t
CREATE FUNCTION call_hidden(n INT) RETURNS INT RETURN any_value(n)
SELECT call_hidden(2)
CREATE PROCEDURE assign_hidden() BEGIN DECLARE s TEXT DEFAULT uuid_to_bin('c'); SELECT s; END
CALL assign_hidden()
SELECT * FROM v ORDER BY plain
