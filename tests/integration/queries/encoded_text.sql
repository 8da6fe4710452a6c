-- Encodings, addresses and text that is handled as bytes.
CREATE TABLE messages (id INT PRIMARY KEY, body TEXT);
INSERT INTO messages VALUES (1, 'aGVsbG8='), (2, 'Already decoded!');
UPDATE messages SET body = FROM_BASE64(body);
UPDATE messages SET body = SHA2(body, IF(id = 1, 128, 256));
SELECT id, body, SHA2(body, NULL) FROM messages;
CREATE TABLE hosts (address VARCHAR(50));
INSERT INTO hosts VALUES ('2001:db8:0:1:2:3:4:5'), ('0:1:2:3:4:5:6:7'), ('1:2:3:4:5:6:7:0'), ('1:0:3:0:5:6:7:8'), ('1:0:3:0:0:6:7:8'), ('10:20:3:4:5:6:7:8'), ('10.0.0.1');
SELECT INET6_NTOA(INET6_ATON(address)) FROM hosts;
SELECT SUBSTRING_INDEX(_latin1'a---b', _latin1'--', -1), SUBSTRING_INDEX(_binary'a-----b', '--', -2), SUBSTRING_INDEX(_latin1'a-+b', '-+', -2), SUBSTRING_INDEX('a---b', '--', -1);
CREATE TABLE codes (code ENUM('x', 'x ', 'y') CHARACTER SET binary, name VARCHAR(10) CHARACTER SET gbk);
INSERT IGNORE INTO codes VALUES ('x ', X'8041A140'), ('y ', X'A140');
SELECT CAST(code AS UNSIGNED), HEX(name) FROM codes;
SELECT HEX(CHAR(160 USING utf8mb4)), HEX(CONVERT(CHAR(97, 160) USING utf8mb4)), CHAR(50089 USING utf8mb4);
CREATE VIEW characters AS SELECT HEX(CHAR(97, 160 USING utf8mb4)) AS malformed, CHAR(233 USING latin1) AS accented, CHAR(97 USING binary) AS bytes;
SELECT * FROM characters;
SET sql_mode = '';
SELECT HEX(CHAR(97, 160, 97 USING utf8mb4));
