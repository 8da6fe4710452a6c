CREATE TABLE users (id INT PRIMARY KEY, name VARCHAR(9), matches INT AS (name = 'A') STORED);
INSERT INTO users (id, name) VALUES (1, 'a');
ALTER TABLE users MODIFY name VARCHAR(9) COLLATE utf8mb4_bin;
SELECT * FROM users;
