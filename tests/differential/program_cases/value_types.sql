CREATE TABLE tags (id INT PRIMARY KEY, label VARCHAR(20) COLLATE utf8mb4_unicode_ci, details JSON)
INSERT INTO tags VALUES (1, 'Red', '{"a": 1}'), (2, 'blue', '[]')
CREATE FUNCTION to_general(s TEXT) RETURNS VARCHAR(20) COLLATE utf8mb4_general_ci RETURN s
CREATE FUNCTION to_bin(s TEXT) RETURNS TEXT COLLATE utf8mb4_bin DETERMINISTIC RETURN s
CREATE FUNCTION to_enum(s TEXT) RETURNS ENUM('red', 'blue') COLLATE utf8mb4_bin RETURN s
CREATE FUNCTION to_latin(s TEXT) RETURNS TEXT CHARSET latin1 RETURN s
SELECT COERCIBILITY(to_general('a')), COERCIBILITY(to_bin('a')), COERCIBILITY(to_enum('red'))
SELECT id FROM tags WHERE label = to_general('RED')
SELECT id FROM tags WHERE label = to_bin('RED')
SELECT id FROM tags WHERE label IN (to_enum('red'), to_latin('BLUE')) ORDER BY id
SELECT to_bin('a') = 'A', to_latin('a') = 'A', COLLATION(CONCAT(to_bin('a'), label)) FROM tags
CREATE FUNCTION to_json(s TEXT) RETURNS JSON RETURN s
SELECT CONCAT(JSON_ARRAY(to_json('[1]')))
CREATE PROCEDURE wrap(parameter JSON) BEGIN DECLARE declared JSON DEFAULT '{}';
  DECLARE anchored TYPE OF tags.details DEFAULT '[2]';
  SELECT CONCAT(JSON_ARRAY(parameter, declared, anchored)), CONCAT(JSON_SET('{}', '$.a', parameter)); END
CALL wrap('[1]')
CREATE TRIGGER copy_details BEFORE INSERT ON tags FOR EACH ROW SET NEW.label = JSON_ARRAY(NEW.details)
INSERT INTO tags VALUES (3, '', '[3]')
SELECT label FROM tags WHERE id = 3
CREATE PROCEDURE assign_keywords() BEGIN DECLARE role, statement TEXT; SET role = 'a';
  SET statement := 'b', role := CONCAT(role, 'c'); SELECT role, statement; END
CALL assign_keywords()
