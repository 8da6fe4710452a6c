-- setup
CREATE TABLE digits (n INT PRIMARY KEY);
INSERT INTO digits VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9);
CREATE TABLE numbers (n INT PRIMARY KEY);
INSERT INTO numbers SELECT 1 + a.n + 10 * b.n + 100 * c.n + 1000 * d.n + 10000 * e.n + 100000 * f.n AS n
  FROM digits a, digits b, digits c, digits d, digits e, digits f WHERE f.n <= {scale} * 4 DIV 10 ORDER BY n;
CREATE TABLE teams (id INT PRIMARY KEY, slug VARCHAR(20) UNIQUE, country CHAR(2), plan ENUM('free', 'paid'));
INSERT INTO teams SELECT n, CONCAT('team', n), CONCAT(CHAR(65 + n % 25 USING ascii), 'X'), 1 + (n % 9 = 0) FROM numbers WHERE n <= 100;
CREATE TABLE people (id INT PRIMARY KEY, team_id INT, email VARCHAR(80) UNIQUE, name VARCHAR(40), city VARCHAR(20), joined DATETIME, KEY (team_id));
INSERT INTO people SELECT n, 1 + CRC32(n) % 100, CONCAT('p', n, '@example.com'), LEFT(MD5(n), 12), CONCAT('city', CRC32(n + 1) % 200),
  '2020-01-01' + INTERVAL n HOUR FROM numbers WHERE n <= 2000 * {scale};
CREATE TABLE tickets (id INT PRIMARY KEY AUTO_INCREMENT, team_id INT NOT NULL, author_id INT NOT NULL, assignee_id INT, parent_id INT NOT NULL,
  state VARCHAR(10), priority TINYINT, created DATETIME, updated DATETIME, title VARCHAR(100), body TEXT, fields JSON,
  KEY (team_id, created), KEY (author_id), KEY (assignee_id), KEY (parent_id), KEY (state, priority));
INSERT INTO tickets SELECT n, IF(n % 2, 50, 1 + CRC32(n) % 100), 1 + CRC32(n + 2) % (2000 * {scale}), IF(n % 3, 1 + CRC32(n + 3) % 300, NULL), IF(n % 20, 0, n DIV 20),
  IF(n % 50, 'closed', 'open'), CRC32(n + 4) % 5, '2020-01-01' + INTERVAL n * 17 MINUTE, '2024-01-01' + INTERVAL CRC32(n + 5) % 30000000 SECOND,
  CONCAT('Ticket ', MD5(n)), REPEAT(SHA1(n), 1 + n % 20), JSON_OBJECT('size', n % 13, 'tags', JSON_ARRAY(n % 7, n % 11)) FROM numbers WHERE n <= 10000 * {scale};
CREATE TABLE replies (id INT PRIMARY KEY AUTO_INCREMENT, ticket_id INT NOT NULL, team_id INT, author_id INT, minutes DECIMAL(6, 1), sent DATETIME, body VARCHAR(200),
  KEY (ticket_id, sent), KEY (team_id), KEY (author_id));
INSERT INTO replies SELECT n, 1 + CRC32(n + 6) % (9000 * {scale}), 1 + n % 40, 1 + CRC32(n + 7) % (2000 * {scale}), CRC32(n + 8) % 900 / 10,
  '2020-01-01' + INTERVAL n * 4 MINUTE, SHA1(n) FROM numbers WHERE n <= 40000 * {scale};
CREATE TABLE visits (id INT PRIMARY KEY, page VARCHAR(40)) ENGINE = MyISAM;
INSERT INTO visits SELECT n, CONCAT('/', n % 500) FROM numbers WHERE n <= 40000 * {scale};
CREATE TABLE files (id INT PRIMARY KEY, name VARCHAR(40), contents MEDIUMBLOB);
INSERT INTO files SELECT n, MD5(n), REPEAT(UNHEX(SHA2(n, 512)), 1600) FROM numbers WHERE n <= 100 * {scale};
CREATE TABLE tags (ticket_id INT, tag INT, PRIMARY KEY (ticket_id, tag));
INSERT INTO tags SELECT 1 + n DIV 3, n % 3 * 8 + CRC32(n) % 8 FROM numbers WHERE n < 30000 * {scale};
ANALYZE TABLE teams, people, tickets, replies, tags, visits, files;
-- lookup by a unique key
SELECT * FROM people WHERE email = 'p77@example.com';
-- case-sensitive lookup
SELECT id FROM people WHERE email = BINARY 'p77@example.com';
-- newest rows of a frequent key
SELECT id, title FROM tickets WHERE team_id = 50 ORDER BY created DESC LIMIT 20;
-- order after a single row
SELECT t.id, t.title FROM teams m JOIN tickets t ON t.team_id = m.id WHERE m.slug = 'team50' ORDER BY t.created DESC LIMIT 20;
-- sort before outer joins
SELECT t.id, a.name, b.name, m.slug FROM tickets t LEFT JOIN people a ON a.id = t.author_id LEFT JOIN people b ON b.id = t.assignee_id
  LEFT JOIN teams m ON m.id = t.team_id ORDER BY t.updated DESC, t.id LIMIT 20;
-- sort of wide rows
SELECT * FROM tickets ORDER BY updated DESC, id LIMIT 20;
-- late page
SELECT id, title FROM tickets ORDER BY id LIMIT 9000, 20;
-- list beside large values
SELECT id, name FROM files ORDER BY name LIMIT 20;
-- join on a skewed key
SELECT t.id, c.id FROM tickets t JOIN tickets c ON c.parent_id = t.id WHERE t.author_id = 5;
-- selective filter without an index
SELECT COUNT(*), SUM(r.minutes) FROM replies r JOIN people p ON p.id = r.author_id WHERE p.city = 'city7';
-- three tables with a selective filter
SELECT p.name, COUNT(*) AS n FROM replies r JOIN people p ON p.id = r.author_id JOIN teams m ON m.id = p.team_id
  WHERE m.country = 'CX' GROUP BY p.name ORDER BY n DESC, p.name LIMIT 10;
-- join condition under OR
SELECT COUNT(*) FROM replies r, people p WHERE (p.id = r.author_id AND p.city = 'city1' AND r.minutes < 30) OR (p.id = r.author_id AND p.city = 'city2');
-- OR of two joins
SELECT t.id FROM people p JOIN tickets t ON t.author_id = p.id OR t.assignee_id = p.id WHERE p.email = 'p9@example.com';
-- outer join without an index
SELECT p.id, COUNT(v.id) FROM people p LEFT JOIN visits v ON v.page = CONCAT('/', p.id) WHERE p.id <= 20 GROUP BY p.id;
-- optional parameter
SELECT id FROM tickets WHERE 7 IS NULL OR author_id = 7;
-- rare state
SELECT priority, COUNT(*) FROM tickets WHERE state NOT IN ('closed') GROUP BY priority;
-- rows without children
SELECT COUNT(*) FROM tickets t LEFT JOIN replies r ON r.ticket_id = t.id WHERE r.id IS NULL;
-- correlated IN list
SELECT COUNT(*) FROM tickets t WHERE EXISTS (SELECT 1 FROM tags g WHERE g.tag IN (5, 9) AND g.ticket_id = t.id);
-- EXISTS with two correlations
SELECT t.id FROM tickets t WHERE EXISTS (SELECT 1 FROM replies r WHERE r.ticket_id = t.id AND r.team_id = t.team_id AND r.author_id = 5);
-- row subquery
SELECT id FROM replies WHERE (ticket_id, sent) IN (SELECT ticket_id, MAX(sent) FROM replies WHERE ticket_id < 40 GROUP BY ticket_id);
-- nested IN
SELECT COUNT(*) FROM replies WHERE ticket_id IN (SELECT id FROM tickets WHERE author_id IN (SELECT id FROM people WHERE team_id = 3));
-- correlated count
SELECT t.id, (SELECT COUNT(*) FROM replies r WHERE r.ticket_id = t.id) FROM tickets t WHERE t.state = 'open' ORDER BY t.id LIMIT 50;
-- joined grouping
SELECT t.id, g.n FROM tickets t JOIN (SELECT ticket_id, COUNT(*) AS n FROM replies GROUP BY ticket_id) g ON g.ticket_id = t.id WHERE t.author_id = 5;
-- count of a MyISAM table
SELECT COUNT(*) FROM visits;
-- count of an InnoDB table
SELECT COUNT(*) FROM replies;
-- extrema of each group
SELECT team_id, MIN(id), MAX(id) FROM replies GROUP BY team_id;
-- distinct keys
SELECT COUNT(DISTINCT team_id) FROM replies;
-- HAVING on a group key
SELECT author_id, SUM(minutes) FROM replies GROUP BY author_id HAVING author_id = 5;
-- monthly report
SELECT YEAR(sent), MONTH(sent), COUNT(*), AVG(minutes) FROM replies GROUP BY 1, 2;
-- first rows of each partition
SELECT COUNT(*) FROM (SELECT ROW_NUMBER() OVER (PARTITION BY author_id ORDER BY sent, id) AS n FROM replies) x WHERE n <= 3;
-- descendants
WITH RECURSIVE tree AS (SELECT 1 AS id UNION ALL SELECT t.id FROM tickets t JOIN tree ON t.parent_id = tree.id) SELECT * FROM tree;
-- substring search
SELECT COUNT(*) FROM tickets WHERE title LIKE '%abc1%' OR body LIKE '%abc1%';
-- JSON filter
SELECT COUNT(*) FROM tickets WHERE JSON_VALUE(fields, '$.size') = 3 AND JSON_CONTAINS(fields, '5', '$.tags');
-- catalog filter
SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name LIKE 'tea%';
-- update of an indexed column
UPDATE replies SET team_id = team_id + 100 WHERE id <= 5000 * {scale};
-- undo
UPDATE replies SET team_id = team_id - 100 WHERE id <= 5000 * {scale};
SELECT SUM(team_id) FROM replies;
-- copy of a table
CREATE TABLE copied LIKE replies;
INSERT INTO copied SELECT * FROM replies;
-- undo
SELECT COUNT(*), SUM(minutes) FROM copied;
DROP TABLE copied;
-- new index
ALTER TABLE replies ADD KEY by_body (body);
-- undo
ALTER TABLE replies DROP KEY by_body;
-- new column with the current time
ALTER TABLE replies ADD seen TIMESTAMP NOT NULL DEFAULT CURRENT_TIMESTAMP;
-- undo
ALTER TABLE replies DROP seen;
-- new virtual column
ALTER TABLE tickets ADD is_urgent BOOL AS (priority > 3) VIRTUAL;
-- undo
SELECT SUM(is_urgent) FROM tickets;
ALTER TABLE tickets DROP is_urgent;
