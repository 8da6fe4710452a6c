CREATE TABLE orders (id INT, state ENUM('new', 'paid') NOT NULL, label VARCHAR(20) DEFAULT (CONCAT('x', state)))
CREATE TRIGGER pay BEFORE INSERT ON orders FOR EACH ROW SET NEW.state = 'paid'
CREATE TRIGGER repay BEFORE UPDATE ON orders FOR EACH ROW SET NEW.state = 'paid'
INSERT INTO orders (id, state) VALUES (1, NULL), (2, DEFAULT), (3, 'new')
INSERT INTO orders (id) VALUES (4)
INSERT INTO orders (id, state) SELECT 5, NULL
SELECT * FROM orders ORDER BY id
UPDATE orders SET state = NULL, label = DEFAULT WHERE id = 3
SELECT * FROM orders ORDER BY id
CREATE TABLE successors (id INT, n INT, successor INT NOT NULL DEFAULT (n + 1))
CREATE TRIGGER fill BEFORE INSERT ON successors FOR EACH ROW SET NEW.successor = IFNULL(NEW.successor, 9)
CREATE TRIGGER refill BEFORE UPDATE ON successors FOR EACH ROW SET NEW.successor = IFNULL(NEW.successor, 8)
INSERT INTO successors (id, n) VALUES (1, NULL)
INSERT INTO successors VALUES (2, NULL, DEFAULT)
INSERT INTO successors (id, n) SELECT 3, NULL
INSERT IGNORE INTO successors (id, n) VALUES (4, NULL), (5, 1)
INSERT INTO successors VALUES (6, NULL, NULL)
UPDATE successors SET successor = DEFAULT WHERE id = 6
INSERT INTO successors (id, n, successor) VALUES (7, NULL, DEFAULT)
ALTER TABLE successors ADD PRIMARY KEY (id)
INSERT INTO successors VALUES (6, 1, 1) ON DUPLICATE KEY UPDATE successor = DEFAULT
SELECT * FROM successors ORDER BY id
CREATE TABLE chain (id INT, b INT, a INT DEFAULT (b * 2), c INT, d INT DEFAULT (a + 1))
INSERT INTO chain SET id = 1, b = 5, a = DEFAULT, c = a + 1
INSERT INTO chain (id, a, b) VALUES (2, DEFAULT, 5), (3, DEFAULT, 6)
INSERT INTO chain (id, b, a) VALUES (4, 5, DEFAULT)
INSERT INTO chain (id, d, b, a) VALUES (5, DEFAULT, 5, DEFAULT)
SELECT * FROM chain ORDER BY id
CREATE TABLE forward (id INT, a INT DEFAULT (b * 2), b INT DEFAULT 3)
INSERT INTO forward VALUES (1, DEFAULT, 5)
INSERT INTO forward VALUES (2, DEFAULT, DEFAULT)
INSERT INTO forward (id, b) VALUES (4, 5)
SELECT * FROM forward ORDER BY id
