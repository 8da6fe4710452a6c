CREATE TABLE paths (path VARCHAR(9) CHARSET sjis);
INSERT INTO paths VALUES ('あ\\');
SELECT HEX(path) FROM paths;
-- The bytes that an import copies from MariaDB.
INSERT INTO paths VALUES (_sjis 0x61815f);
SELECT COUNT(*) FROM paths WHERE path = 'a\\';
INSERT INTO paths VALUES ('a_'), ('\\'), (_sjis 0x5c);
SELECT HEX(path), path LIKE 'a\_', path LIKE '\\', path LIKE 'a|_' ESCAPE '|', path REGEXP '\\\\', HEX(CONCAT(path, '\\')), HEX(UPPER(path)), HEX(JSON_ARRAY(path)) FROM paths;
SELECT HEX(CONVERT('\\' USING sjis)), HEX(CONVERT(_latin1'a\\' USING sjis)), HEX(CONVERT(_sjis 0x5c USING sjis)), CONVERT(_sjis 0x815f USING utf8mb4);
ALTER TABLE paths MODIFY path VARCHAR(9) CHARSET latin2 COLLATE latin2_bin;
