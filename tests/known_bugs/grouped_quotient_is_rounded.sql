CREATE TABLE topics (id INT PRIMARY KEY, forum INT);
INSERT INTO topics VALUES (1, 1), (2, 2);
CREATE TABLE votes (topic INT, points INT);
INSERT INTO votes VALUES (1, 1), (1, 1), (1, 1), (2, 1), (2, 0), (2, 0);
SELECT SUM(points / 3) FROM votes JOIN topics ON id = topic GROUP BY forum WITH ROLLUP;
SELECT DISTINCT topic / 3 FROM votes GROUP BY topic WITH ROLLUP;
SELECT SUM(1 / 3) * 300 GROUP BY 'a' WITH ROLLUP;
