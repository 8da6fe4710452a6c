CREATE TABLE cities (id INT UNIQUE, name VARCHAR(20) PRIMARY KEY) CHARSET latin1
CREATE TABLE shops (city_id INT, city VARCHAR(20), FOREIGN KEY (city_id) REFERENCES cities (id), FOREIGN KEY (city) REFERENCES cities (name) ON UPDATE CASCADE) CHARSET latin1
SET foreign_key_checks = 0
ALTER TABLE shops MODIFY city_id VARCHAR(36)
ALTER TABLE cities MODIFY id VARCHAR(36)
ALTER TABLE shops CONVERT TO CHARACTER SET utf8mb4
CREATE TABLE orders (user_id INT, FOREIGN KEY (user_id) REFERENCES users (id))
CREATE TABLE notes (user_code INT, FOREIGN KEY (user_code) REFERENCES users (code))
CREATE TABLE users (id INT UNSIGNED PRIMARY KEY)
SET foreign_key_checks = 1
INSERT INTO users VALUES (1)
INSERT INTO orders VALUES (-1)
INSERT INTO notes VALUES (1)
DELETE FROM users
CREATE TABLE codes (code VARCHAR(10) PRIMARY KEY)
CREATE TABLE labels (code CHAR(3), FOREIGN KEY (code) REFERENCES codes (code) ON UPDATE CASCADE)
INSERT INTO codes VALUES ('a')
INSERT INTO labels VALUES ('a')
UPDATE codes SET code = 'b '
UPDATE codes SET code = 'long'
SELECT HEX(code) FROM labels
