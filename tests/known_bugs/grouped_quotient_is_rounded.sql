CREATE TABLE votes (topic INT, points INT, KEY (topic));
INSERT INTO votes VALUES (1, 1), (1, 0), (1, 0), (2, 1), (2, 0), (2, 0);
SELECT MAX(points / 3) * 3 FROM votes FORCE INDEX (topic) GROUP BY topic;
SELECT AVG(points) AS share FROM votes GROUP BY topic HAVING share BETWEEN 0 AND 0.3333;
SELECT share FROM (SELECT AVG(points) AS share FROM votes) total WHERE share BETWEEN 0 AND 0.3333;
