-- MariaDB's answers depend on its plan. Each statement selects the plan in which it agrees.
CREATE TABLE parts (id INT PRIMARY KEY, kind INT, weight DOUBLE(8,3), flags BIT(8));
INSERT INTO parts VALUES (1, 1, 1.5, 65), (2, 2, 2, 66);
CREATE VIEW all_parts AS SELECT * FROM parts;
SELECT GROUP_CONCAT(flags ORDER BY id) FROM all_parts JOIN parts FORCE INDEX (PRIMARY) USING (id, flags) GROUP BY id;
CREATE TABLE amounts (whole BIGINT, KEY (whole));
INSERT INTO amounts VALUES (1), (2), (123456789012345678), (123456789012345679);
SELECT whole FROM amounts WHERE whole BETWEEN '1.1' AND '123456789012345678';
CREATE TABLE thirds (whole INT, third DECIMAL(20,9));
INSERT INTO thirds VALUES (1, 1 / 3), (2, 2 / 3), (3, 1), (6, 2);
SET STATEMENT optimizer_switch = 'materialization=off' FOR SELECT whole FROM thirds WHERE whole / 3 * 3 IN (SELECT third FROM thirds);
CREATE TABLE posts (tags SET('abc') COLLATE utf8mb4_bin);
INSERT INTO posts VALUES ('abc');
SELECT FIND_IN_SET('ABC', tags) FROM (SELECT tags FROM posts) derived;
-- Without these indexes, MariaDB rounds each quotient in a temporary table.
CREATE TABLE rollup_topics (id INT PRIMARY KEY, forum INT, KEY (forum)) SELECT 1 AS id, 1 AS forum;
CREATE TABLE rollup_votes (topic INT, points INT, KEY (topic));
INSERT INTO rollup_votes VALUES (1, 1), (1, 1), (1, 1);
SELECT SUM(points / 3) FROM rollup_topics FORCE INDEX (forum) STRAIGHT_JOIN rollup_votes FORCE INDEX (topic) ON id = topic GROUP BY forum WITH ROLLUP;
