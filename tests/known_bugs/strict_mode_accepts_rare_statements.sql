CREATE TABLE levels (id INT PRIMARY KEY, amount INT UNIQUE, small TINYINT AS (amount));
INSERT INTO levels (id, amount) VALUES (1, 1000);
INSERT INTO levels (id) VALUES (1) ON DUPLICATE KEY UPDATE amount = 2;
UPDATE levels SET amount = 1;
INSERT INTO levels (id, amount) VALUES (1, 2), (2, 1000) ON DUPLICATE KEY UPDATE amount = VALUES(amount);
SET foreign_key_checks = 0;
CREATE TABLE children (amount INT NOT NULL, FOREIGN KEY (amount) REFERENCES levels (amount) ON UPDATE CASCADE);
