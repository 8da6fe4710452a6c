CREATE TABLE tasks (minutes INT, hours DECIMAL(9,4), KEY (hours));
INSERT INTO tasks VALUES (20, 0.3333), (20, 0.3333), (60, 1), (NULL, NULL);
-- Only the binary comparison operators round.
SELECT minutes / 60 = 0.3333, minutes / 60 BETWEEN 0 AND 0.3333, minutes / 60 IN (0.3333, 1), minutes / 60 IN (0.3333, 1e0) FROM tasks;
SELECT CASE minutes / 60 WHEN 0.3333 THEN 1 END, FIELD(minutes / 60, 0.3333, 1) FROM tasks;
SELECT (minutes / 60, 1) IN ((0.3333, 1)), (minutes / 60, 1) IN ((0.3333, 1), (1, 1)) FROM tasks;
SELECT hours FROM tasks WHERE hours BETWEEN 1 / 3 AND 3 / 3;
SELECT hours FROM tasks WHERE hours IN (1 / 3, 3 / 3);
-- Without GROUP BY, aggregates and aliases keep the digits.
SELECT SUM(minutes / 60), SUM(minutes / 60) * 300, MIN(minutes / 60) * 300, (SELECT SUM(minutes / 60) FROM tasks) * 300 FROM tasks;
SELECT SUM(minutes / 60) * 300, COUNT(*) OVER () FROM tasks;
SELECT (SELECT MAX(tasks.minutes / 60) * 300) FROM tasks GROUP BY minutes;
SELECT minutes FROM tasks WHERE minutes / 60 = (SELECT MIN(minutes / 60) FROM tasks);
SELECT SUM(minutes) / 300 AS share FROM tasks HAVING share * 3 = 1;
SELECT minutes / 60 AS share FROM tasks HAVING share * 3 = 1;
SELECT DISTINCT minutes / 60 AS share FROM tasks HAVING share * 3 = 1;
-- So they do with ROLLUP.
CREATE TABLE totals (total DECIMAL(20,9), share DECIMAL(20,9));
INSERT INTO totals SELECT SUM(minutes / 60), SUM(minutes) / 60 FROM tasks GROUP BY hours WITH ROLLUP;
INSERT INTO totals SELECT minutes / 60, COUNT(*) FROM tasks GROUP BY minutes + 0 WITH ROLLUP LIMIT 2;
SELECT * FROM totals;
