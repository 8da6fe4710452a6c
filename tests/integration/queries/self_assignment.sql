-- A column that is assigned to itself is not validated again.
CREATE TABLE posts (id INT PRIMARY KEY, view_count INT, published_at DATETIME, updated_at DATETIME ON UPDATE CURRENT_TIMESTAMP);
INSERT INTO posts VALUES (1, 0, 0, 0);
SET sql_mode = 'TRADITIONAL';
UPDATE posts SET view_count = 1, updated_at = updated_at;
INSERT INTO posts (id) VALUES (1) ON DUPLICATE KEY UPDATE published_at = published_at;
UPDATE posts SET updated_at = published_at;
SELECT * FROM posts;
