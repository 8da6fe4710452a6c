-- IS NULL finds the zero date in an outer join only if that becomes an inner join.
CREATE TABLE visits (id INT PRIMARY KEY, moment DATETIME NOT NULL);
INSERT INTO visits VALUES (1, 0), (2, 20240101);
CREATE VIEW u AS SELECT * FROM visits WHERE moment IS NULL;
SELECT v.id, u.id FROM visits v LEFT JOIN u ON u.id = v.id;
SELECT v.id, u.id FROM visits v LEFT JOIN u ON u.id = v.id WHERE u.id>0;
SELECT v.id, u.id FROM visits v JOIN u ON u.id = v.id;
SELECT v.id, u.id FROM visits v LEFT JOIN (SELECT * FROM visits WHERE moment IS NULL LIMIT 9) u ON u.id = v.id;
SELECT v.id, u.x FROM visits v LEFT JOIN (SELECT id, id+1 x FROM visits WHERE moment IS NULL) u ON u.id = v.id;
SELECT v.id, u.id FROM visits v LEFT JOIN (visits u JOIN visits w ON w.id=u.id AND w.moment IS NULL) ON u.id = v.id;
SELECT v.id, u.id FROM visits v LEFT JOIN visits u ON u.id = v.id AND u.moment IS NULL WHERE u.id>0;
