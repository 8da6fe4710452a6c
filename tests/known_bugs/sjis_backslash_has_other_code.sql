CREATE TABLE paths (path VARCHAR(9) CHARSET sjis);
INSERT INTO paths VALUES ('あ\\');
SELECT HEX(path) FROM paths;
-- The bytes that an import copies from MariaDB.
INSERT INTO paths VALUES (_sjis 0x61815f);
SELECT COUNT(*) FROM paths WHERE path = 'a\\';
