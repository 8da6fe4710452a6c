CREATE TABLE page (id INT PRIMARY KEY, title VARCHAR(50), body TEXT, FULLTEXT (title, body)) ENGINE=MyISAM;
INSERT INTO page VALUES (1, 'The old bridge', 'A bridge over the river, near the mill'), (2, 'River fish', 'Write to info@river.example about C++'), (3, 'Mill', 'O''Brien runs the mill'), (4, NULL, 'River, river, river'), (5, 'Café', NULL), (6, 'Bridges', 'however');
SELECT id, ROUND(MATCH (title, body) AGAINST ('bridge mill mill cafe'), 5) FROM page;
SELECT id FROM page WHERE MATCH (title, body) AGAINST ('river');
SELECT id FROM page WHERE MATCH (title, body) AGAINST ('old however');
SELECT id FROM page WHERE MATCH (title, body) AGAINST ('+the +old +bridge +however' IN BOOLEAN MODE);
SELECT id FROM page WHERE MATCH (title, body) AGAINST ('+"over the river"' IN BOOLEAN MODE);
SELECT id FROM page WHERE MATCH (title, body) AGAINST ('+O''Brien' IN BOOLEAN MODE);
SELECT id FROM page WHERE MATCH (title, body) AGAINST ('info@nowhere c++ ) ( -' IN BOOLEAN MODE);
SELECT id FROM page WHERE MATCH (title, body) AGAINST ('river-mill' IN BOOLEAN MODE);
SELECT id, ROUND(MATCH (title, body) AGAINST ('+river >bridg* ~fish <"the mill"' IN BOOLEAN MODE), 5) FROM page;

-- Boolean mode needs no index.
SELECT id FROM page WHERE MATCH (title) AGAINST ('bridge* "river fish"' IN BOOLEAN MODE);
SELECT id FROM page WHERE MATCH (title) AGAINST ('bridge');
SELECT a.id FROM page a JOIN page b ON b.id = a.id + 1 WHERE MATCH (a.title, b.body) AGAINST ('+fish +mill' IN BOOLEAN MODE);
SELECT id, MATCH (body) AGAINST ('mill river' IN BOOLEAN MODE) AS score FROM page GROUP BY id ORDER BY score, id;

BEGIN;
CREATE TEMPORARY TABLE draft (body TEXT, FULLTEXT (body)) ENGINE=MyISAM;
INSERT INTO draft VALUES ('bridge'), ('river'), ('mill');
SELECT body FROM draft WHERE MATCH (body) AGAINST ('river');
COMMIT;

-- A change of the engine rebuilds the index.
UPDATE page SET body = 'old mill mill' WHERE id = 5;
ALTER TABLE page ENGINE=InnoDB;
SELECT id FROM page WHERE MATCH (title, body) AGAINST ('old however' IN BOOLEAN MODE);
ALTER TABLE page ENGINE=Aria;
SELECT id FROM page WHERE MATCH (title, body) AGAINST ('old however' IN BOOLEAN MODE);
SELECT id, ROUND(MATCH (title, body) AGAINST ('cafe fish'), 5) FROM page;
