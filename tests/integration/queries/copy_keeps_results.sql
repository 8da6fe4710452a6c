-- Where MariaDB alters a table in place, a copy keeps STORED values and skips unchanged checks.
SET time_zone = '+00:00';
CREATE TABLE payments (id INT AUTO_INCREMENT PRIMARY KEY, paid_at TIMESTAMP NULL, paid_day DATE AS (DATE(paid_at)) STORED) AUTO_INCREMENT = 50;
INSERT INTO payments (id, paid_at) VALUES (1, '2020-01-01 23:00:00');
SET time_zone = '+05:00';
ALTER TABLE payments AUTO_INCREMENT = 1, RENAME COLUMN paid_at TO paid_time;
ALTER TABLE payments ADD created_at DATETIME DEFAULT CURRENT_TIMESTAMP;
ALTER TABLE payments ADD day_number INT AS (DAY(paid_day));
SELECT paid_day, day_number FROM payments;
ALTER TABLE payments MODIFY paid_time DATETIME;
SELECT paid_day, day_number FROM payments;
CREATE TABLE users (id INT PRIMARY KEY, age INT) CHARACTER SET utf8mb4;
INSERT INTO users VALUES (1, 30);
ALTER TABLE users ADD settings JSON NOT NULL;
ALTER TABLE users MODIFY age INT NOT NULL;
ALTER TABLE users CONVERT TO CHARACTER SET utf8mb4;
ALTER TABLE users ADD CHECK (age > 0);
INSERT INTO users VALUES (2, 30, 'invalid');
