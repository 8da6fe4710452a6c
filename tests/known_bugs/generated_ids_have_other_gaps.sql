CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY) ENGINE = MyISAM;
SET auto_increment_increment = 10;
INSERT INTO orders VALUES (3), (NULL);
SET auto_increment_increment = 1;
INSERT INTO orders VALUES (NULL);
