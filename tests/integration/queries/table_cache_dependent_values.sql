-- MariaDB gives these results only for a table that it has just opened.
CREATE TABLE events (created DATE, day_collation VARCHAR(40) DEFAULT (COLLATION(DAYNAME(created))), month_collation VARCHAR(40) DEFAULT (COLLATION(DATE_FORMAT(created, '%M')))) COLLATE utf8mb4_bin;
INSERT INTO events (created) VALUES ('2024-01-01');
FLUSH TABLES;
INSERT INTO events (created) VALUES ('2024-01-08');
SELECT * FROM events;
CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY);
INSERT INTO orders VALUES (NULL);
FLUSH TABLES;
INSERT INTO orders VALUES (-1);
INSERT INTO orders VALUES (NULL);
FLUSH TABLES;
SET auto_increment_increment = 10;
INSERT INTO orders VALUES (28);
SET auto_increment_increment = 1;
INSERT INTO orders VALUES (NULL);
SELECT * FROM orders;
