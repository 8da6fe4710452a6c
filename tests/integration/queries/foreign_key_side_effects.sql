CREATE TABLE customers (id INT PRIMARY KEY, email VARCHAR(20))
CREATE TABLE orders (id INT PRIMARY KEY, customer_id INT, placed DATE, FOREIGN KEY (customer_id) REFERENCES customers (id), INDEX (customer_id, placed))
SELECT COUNT(*) FROM orders FORCE INDEX (customer_id)
CREATE TABLE notes (customer_id INT, written DATE, FOREIGN KEY (customer_id) REFERENCES customers (id))
ALTER TABLE notes ADD UNIQUE (customer_id, written)
SELECT COUNT(*) FROM notes FORCE INDEX (customer_id)
INSERT INTO customers VALUES (1, 'a'), (2, 'a')
INSERT INTO orders VALUES (1, 1, NULL), (2, 2, NULL)
ALTER IGNORE TABLE customers ADD UNIQUE (email)
ALTER IGNORE TABLE customers ADD UNIQUE (email, id)
SELECT * FROM customers
CREATE TABLE comments (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES comments (id) ON DELETE CASCADE)
INSERT INTO comments VALUES (1, NULL), (2, 1), (3, 2), (4, NULL), (5, NULL), (6, NULL)
DELETE FROM comments ORDER BY id LIMIT 0
DELETE FROM comments ORDER BY id LIMIT 3
SELECT * FROM comments
CREATE TABLE replies (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES replies (id) ON DELETE SET NULL)
INSERT INTO replies VALUES (1, NULL), (2, 1), (3, 2), (4, 3)
DELETE FROM replies WHERE parent_id + 0 IS NOT NULL
SELECT * FROM replies
