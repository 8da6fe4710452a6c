CREATE TABLE article (id INT PRIMARY KEY, title VARCHAR(50), body TEXT, FULLTEXT (title, body), FULLTEXT (title));
INSERT INTO article VALUES (1, 'Database tutorial', 'How to use the database: a database guide'), (2, 'Server security', 'Secure your database server'), (3, 'Cooking', 'Pasta and sauce'), (4, NULL, 'Servers, servers'), (5, 'Café culture', NULL);

SELECT id FROM article WHERE MATCH (title, body) AGAINST ('database');
SELECT id, ROUND(MATCH (body, title) AGAINST ('database server'), 4) FROM article;
SELECT id FROM article WHERE MATCH (title) AGAINST ('CAFE') > 0;
SELECT id FROM article WHERE MATCH (title, body) AGAINST ('the to a');
SELECT id FROM article WHERE MATCH (title, body) AGAINST ('+database -security' IN BOOLEAN MODE);
SELECT id FROM article WHERE MATCH (title, body) AGAINST ('+database +(guide pasta)' IN BOOLEAN MODE);
SELECT id FROM article WHERE MATCH (title, body) AGAINST ('serv* pasta' IN BOOLEAN MODE);
SELECT id FROM article WHERE MATCH (title, body) AGAINST ('"database server"' IN BOOLEAN MODE);
SELECT id FROM article WHERE MATCH (title, body) AGAINST ('-database' IN BOOLEAN MODE);
SELECT id FROM article WHERE MATCH (title, body) AGAINST ('+database +the' IN BOOLEAN MODE);
SELECT id, ROUND(MATCH (title, body) AGAINST ('database ~secure >pasta <culture' IN BOOLEAN MODE), 3) FROM article;
SELECT id FROM article WHERE MATCH (title, body) AGAINST ('(database +' IN BOOLEAN MODE);
SELECT id FROM article WHERE NOT MATCH (title, body) AGAINST ('database') OR id = 1;
SELECT id FROM article WHERE MATCH (body) AGAINST ('database');
SELECT id FROM article WHERE MATCH (title) AGAINST (body);

UPDATE article SET body = 'Pasta database' WHERE id = 3;
DELETE FROM article WHERE MATCH (title) AGAINST ('tutorial');
SELECT id FROM article WHERE MATCH (title, body) AGAINST ('database sauce');

-- Each word of a term with punctuation takes the term's operator.
INSERT INTO article VALUES (6, 'D''Artagnan', 'rock''n''roll'), (7, 'Rock', 'version 10.11.4');
SELECT id FROM article WHERE MATCH (title, body) AGAINST ('+d''Artagnan' IN BOOLEAN MODE);
SELECT id FROM article WHERE MATCH (title, body) AGAINST ('+rock''n''roll' IN BOOLEAN MODE);
SELECT id FROM article WHERE MATCH (title, body) AGAINST ('rock -d''Artagnan' IN BOOLEAN MODE);
SELECT id FROM article WHERE MATCH (title, body) AGAINST ('+d''Art*' IN BOOLEAN MODE);
SELECT id FROM article WHERE MATCH (title, body) AGAINST ('rock@roll' IN BOOLEAN MODE);
SELECT id FROM article WHERE MATCH (title, body) AGAINST ('"the database server"' IN BOOLEAN MODE);
