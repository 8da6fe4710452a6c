-- InnoDB continues from the next value of the sequence that it has last generated.
CREATE TABLE orders (id TINYINT AUTO_INCREMENT PRIMARY KEY);
SET auto_increment_increment = 10;
INSERT INTO orders VALUES (3);
INSERT INTO orders VALUES (NULL), (NULL);
SHOW CREATE TABLE orders;
SET auto_increment_increment = 1;
INSERT INTO orders VALUES (NULL), (115);
SET auto_increment_increment = 10;
INSERT INTO orders VALUES (NULL);
SET auto_increment_increment = 1;
INSERT INTO orders VALUES (NULL);
SELECT * FROM orders;
-- The other engines continue from the last value.
CREATE TABLE visits (id INT AUTO_INCREMENT PRIMARY KEY) ENGINE = MyISAM;
SET auto_increment_increment = 10;
INSERT INTO visits VALUES (3), (NULL);
INSERT INTO visits VALUES (), ();
SET auto_increment_increment = 1;
INSERT INTO visits VALUES (NULL);
SELECT * FROM visits;
