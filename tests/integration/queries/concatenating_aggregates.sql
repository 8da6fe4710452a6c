-- The order and the truncation of GROUP_CONCAT and the JSON aggregates.
CREATE TABLE tags (id INT PRIMARY KEY, name VARCHAR(20), kind ENUM('z', 'a'), weight DOUBLE);
INSERT INTO tags VALUES (1, 'yellow', 'a', 10), (2, 'orange', 'z', 9), (3, 'Purple', 'a', -1), (10, 'silver', 'z', 9), (11, NULL, NULL, NULL);
SELECT GROUP_CONCAT(DISTINCT name), GROUP_CONCAT(DISTINCT kind), GROUP_CONCAT(DISTINCT -id), GROUP_CONCAT(DISTINCT weight, name) FROM tags;
SELECT JSON_ARRAYAGG(DISTINCT name), GROUP_CONCAT(DISTINCT name LIMIT 2), GROUP_CONCAT(DISTINCT name ORDER BY id) FROM tags;
SELECT JSON_OBJECT('any', MAX(id = 1), 'all', MIN(id = 1)) FROM tags;
SET group_concat_max_len = 22;
SELECT JSON_ARRAYAGG(name), JSON_OBJECTAGG(id, name), JSON_ARRAYAGG(id * 1000000), GROUP_CONCAT(DISTINCT name) FROM tags;
SET group_concat_max_len = 17;
SELECT JSON_ARRAYAGG(name) FROM tags;
SET group_concat_max_len = 4;
SELECT GROUP_CONCAT(DISTINCT name) FROM tags;
SET group_concat_max_len = 1000;
CREATE VIEW lists AS SELECT GROUP_CONCAT(name ORDER BY id SEPARATOR '✓') AS marked, GROUP_CONCAT(BINARY name ORDER BY id SEPARATOR 0xff) AS bytes FROM tags;
SET NAMES latin1;
SELECT HEX(marked), HEX(bytes) FROM lists;
SELECT HEX(GROUP_CONCAT(BINARY name ORDER BY id SEPARATOR 0xe29c93)), HEX(GROUP_CONCAT(CONVERT(name USING latin1) ORDER BY id SEPARATOR 0xc3a9)) FROM tags;
