-- A schema and rows that MariaDB and MySQL both accept. mysql.sql is MySQL's dump of them.
SET NAMES utf8mb4, sql_mode = 'NO_AUTO_VALUE_ON_ZERO', time_zone = '+00:00';

CREATE TABLE customers (
  id INT UNSIGNED AUTO_INCREMENT PRIMARY KEY,
  name VARCHAR(40) NOT NULL DEFAULT 'o''neil' COMMENT 'Full name',
  town VARCHAR(20) CHARACTER SET latin1,
  tier ENUM('basic', 'é') NOT NULL DEFAULT 'basic',
  flags SET('a', 'b'),
  joined TIMESTAMP(3) NULL DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3),
  notes TEXT,
  UNIQUE KEY name (name(10)),
  FULLTEXT KEY notes (notes)
) COMMENT 'People';
INSERT INTO customers VALUES
  (0, 'Zero', 'Köln', 'é', 'a,b', '2020-03-29 01:30:00.123', 'line\nbreak\r\n\t\\ "q" \0 \Z; -- /*'),
  (7, '🍮 Ünï', NULL, 'basic', '', NULL, '');

CREATE TABLE `an ``order``` (
  id BIGINT UNSIGNED NOT NULL,
  customer INT UNSIGNED,
  price DECIMAL(30, 10) NOT NULL,
  doubled DECIMAL(31, 10) AS (price * 2) STORED,
  ratio DOUBLE,
  weight FLOAT,
  bits BIT(9),
  token BINARY(4),
  image MEDIUMBLOB,
  placed DATETIME NOT NULL DEFAULT '0000-00-00 00:00:00',
  delay TIME(6),
  vintage YEAR,
  attributes JSON,
  PRIMARY KEY (id),
  KEY recent (customer, placed DESC),
  CONSTRAINT buyer FOREIGN KEY (customer) REFERENCES customers (id) ON DELETE CASCADE,
  CONSTRAINT sane CHECK (price > -1e6 AND (vintage IS NULL OR vintage <> 1999))
);
INSERT INTO `an ``order``` (id, customer, price, ratio, weight, bits, token, image, placed, delay, vintage, attributes) VALUES
  (18446744073709551615, 7, 12345678901234567890.0123456789, -1.5e-300, 0.25, 257, x'00ff27', x'00015c27220a0d1afffe', '0000-00-00', '-838:00:00.000001', 2155, '{"a": [1, "é"]}'),
  (1, NULL, -0.5, NULL, NULL, 0, NULL, '', '9999-12-31 23:59:59', NULL, 0, NULL);

CREATE TABLE events (label VARCHAR(5) COLLATE utf8mb4_bin);
INSERT INTO events VALUES ('a'), ('a'), ('A '), (NULL);

CREATE VIEW totals AS
  SELECT c.name, COUNT(o.id) AS order_count, SUM(o.price) AS total
  FROM customers c LEFT JOIN `an ``order``` o ON o.customer = c.id
  WHERE c.name NOT LIKE 'x%' GROUP BY c.name;
CREATE VIEW big_totals AS SELECT * FROM totals WHERE total > 1;
