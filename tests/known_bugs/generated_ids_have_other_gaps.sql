CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY);
INSERT INTO orders VALUES (NULL);
INSERT INTO orders VALUES (-1);
INSERT INTO orders VALUES (NULL);
SET auto_increment_increment = 10;
INSERT INTO orders VALUES (28);
SET auto_increment_increment = 1;
INSERT INTO orders VALUES (NULL);
SELECT * FROM orders ORDER BY id;
