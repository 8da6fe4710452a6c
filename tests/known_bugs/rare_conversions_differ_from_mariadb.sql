-- 1. A set operation converts all digits of a quotient.
SELECT 1 / 3 AS share UNION SELECT 1.00000001;
-- 2. A nested set operation has its own column types.
(SELECT 1 UNION SELECT 1.0) UNION ALL SELECT 'a';
-- 3. An outer query's SUM keeps its digits in a subquery.
CREATE TABLE tasks (minutes TINYINT);
INSERT INTO tasks VALUES (20);
SELECT (SELECT SUM(tasks.minutes / 60) * 300) FROM tasks;
-- 4. A number with 30 February is stored in a TIME column.
CREATE TABLE alarms (moment TIME);
INSERT INTO alarms VALUES (20210230010203);
-- 5. EXTRACT reads eight digits as 2021:02:28.
SELECT EXTRACT(HOUR FROM 20210228);
-- 6. A column created from an assignment of a TINYINT is an INT.
CREATE TABLE copies SELECT @minutes := minutes AS minutes FROM tasks;
SHOW COLUMNS FROM copies;
-- 7. A view's computed NOT NULL column shows its implicit default.
CREATE VIEW truths AS SELECT 1 = 1 AS truth;
SHOW COLUMNS FROM truths;
-- 8. A constant default that is NULL is refused for a NOT NULL column.
CREATE TABLE counters (total INT NOT NULL DEFAULT (NULLIF(1, 1)));
-- 9. BINARY applies to the whole quotient.
SELECT BINARY minutes / 60 FROM tasks;
-- 10. A scalar subquery's cast of 30 February is compared as a date.
SELECT (SELECT DATE('2021-02-30') FROM tasks) > '2021-01-01';
