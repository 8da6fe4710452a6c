-- LIKE, regular expressions, full-text prefixes and letter case.
CREATE TABLE notes (id INT PRIMARY KEY, body VARCHAR(50), path VARCHAR(30) CHARACTER SET latin1, KEY (body), KEY (path)) COLLATE utf8mb4_unicode_ci;
INSERT INTO notes VALUES (1, '💰 now', 'site\\cache\\a'), (2, '🎂 now', 'sitecache'), (3, 'Plain', 'site_');
SELECT id FROM notes WHERE body LIKE '💰%';
SELECT id, body LIKE '%💰%' COLLATE utf8mb4_turkish_ci AS tailored, body LIKE '%💰%' COLLATE utf8mb4_general_ci AS general FROM notes;
SELECT REPEAT('a b\n', 60000) REGEXP '^(\\w|\\s)*$';
SELECT 'w5' REGEXP CONCAT('(*ANYCRLF)^(', REPEAT('abcdefgh|', 1500), 'w5)$');
SELECT 'abab' REGEXP CONCAT('(?x)^(', REPEAT('abcdefgh|', 1500), 'ab) + $');
SELECT 'w55' REGEXP CONCAT('^(', REPEAT('ab?c+d*|', 2500), '\\x{77}5{1,2})$');
SELECT HEX(UPPER(_utf8mb4'ⱥ𐐨' COLLATE utf8mb4_unicode_520_ci)) AS v520, HEX(LOWER(_utf8mb4'ẞᲐ' COLLATE utf8mb4_uca1400_ai_ci)) AS v1400, HEX(LOWER('ẞ')) AS general;
CREATE TABLE products (id INT PRIMARY KEY, name VARCHAR(50), FULLTEXT (name));
INSERT INTO products VALUES (1, 'Men''s shoes'), (2, 'Men''s boots'), (3, 'O''Connor socks');
SELECT id FROM products WHERE MATCH (name) AGAINST ('+men''s*' IN BOOLEAN MODE);
SELECT id FROM products WHERE MATCH (name) AGAINST ('+o''c*' IN BOOLEAN MODE);
SET sql_mode = 'NO_BACKSLASH_ESCAPES';
SELECT id FROM notes WHERE path LIKE 'site\cache%';
SELECT id FROM notes WHERE BINARY path LIKE 'site\_';
SELECT 'a' LIKE 'a' ESCAPE '';
