-- A column of NULL literals becomes a BINARY(0) in a view and in a nested set operation.
CREATE VIEW placeholders AS SELECT NULL AS note;
DESCRIBE placeholders;
CREATE VIEW nested AS SELECT NULL AS note UNION SELECT NULL;
SELECT note FROM nested UNION SELECT 1.5;
SELECT COALESCE(note, 1.5) FROM nested;
SELECT 1 / 3 UNION (SELECT NULL UNION SELECT NULL);
SELECT 1 / 3 UNION SELECT NULL;
CREATE TABLE prices (amount DOUBLE(6,2));
CREATE TABLE copied SELECT amount FROM prices UNION SELECT NULL;
DESCRIBE copied;
