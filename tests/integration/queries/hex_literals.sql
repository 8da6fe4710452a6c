-- Hexadecimal and bit literals as numbers.
CREATE TABLE members (id INT PRIMARY KEY, flags INT);
INSERT INTO members VALUES (1, IF(TRUE, 0x01, 0x02)), (2, COALESCE(NULL, 0x01));
SELECT SUM(IF(id = 1, b'1', b'0')) FROM members;
SELECT id FROM members WHERE flags & IF(id = 1, 0x01, 0x02);
UPDATE members SET flags = flags | CASE id WHEN 1 THEN 0x04 ELSE 0x10 END;
SELECT * FROM members;
SELECT NULLIF(0x31, 0x32) + 0, LEAST(0x31, 0x32) + 0, IF(TRUE, 0x31, '2') + 0, IF(TRUE, 0x31, 2) + 0, IF(TRUE, 0x31, 0x32), (SELECT 0x31 UNION SELECT 0x31) + 0;
CREATE TABLE tokens (small INT, large BIGINT UNSIGNED, exact DECIMAL(30, 0));
INSERT INTO tokens (large) VALUES (0x010000000000000005);
INSERT IGNORE INTO tokens VALUES (0x010000000000000005, 0x010000000000000005, 0x010000000000000005);
SELECT * FROM tokens;
CREATE TABLE masks (id INT PRIMARY KEY, mask BIT(8), KEY (mask));
INSERT INTO masks VALUES (1, x'01'), (2, x'31'), (3, x'02'), (4, x'03');
SELECT id FROM masks WHERE mask = x'31';
