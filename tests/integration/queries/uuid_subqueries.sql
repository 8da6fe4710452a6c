-- Text that is no UUID, beside a UUID.
CREATE TABLE users (id UUID PRIMARY KEY, name VARCHAR(9), token UUID);
CREATE TABLE orders (id INT PRIMARY KEY, user_id VARCHAR(36));
INSERT INTO users (id, name) VALUES ('11111111-1111-1111-8111-111111111111', 'buyer'), ('22222222-2222-1222-8222-222222222222', 'visitor');
INSERT INTO orders VALUES (1, '11111111-1111-1111-8111-111111111111'), (2, '');
SELECT name FROM users WHERE id NOT IN (SELECT user_id FROM orders);
SELECT name FROM users WHERE id NOT IN (SELECT user_id FROM orders WHERE orders.id < LENGTH(name));
SELECT name FROM users WHERE (id, 1) NOT IN (SELECT user_id, 1 FROM orders);
INSERT INTO orders VALUES (3, NULL);
SELECT name FROM users WHERE id NOT IN (SELECT user_id FROM orders);
SELECT id FROM orders WHERE user_id NOT IN (SELECT id FROM users);
SET sql_mode = '';
CREATE TABLE copies AS SELECT COALESCE(token, 'none') AS token, IF(name = 'buyer', id, 'none') AS chosen FROM users;
SELECT * FROM copies;
