CREATE TABLE sale (id INT PRIMARY KEY, net INT, gross INT, note VARCHAR(20));
CREATE TABLE part (id INT PRIMARY KEY, sale_id INT, price INT);
INSERT INTO sale VALUES (1, 1, 1, 'a'), (2, 2, 2, 'b');
INSERT INTO part VALUES (1, 1, 10), (2, 1, 10), (3, 2, 30), (4, 3, 40);
UPDATE sale s JOIN part p ON p.sale_id = s.id SET s.net = p.price, s.gross = s.net * 2;
SELECT * FROM sale;

-- If constants identify the row, later assignments read its new values.
UPDATE sale s JOIN part p ON p.sale_id = s.id SET s.net = s.net + p.price, s.gross = s.net * 2 WHERE s.id = 1;
UPDATE sale s LEFT JOIN part p ON p.id = s.id SET s.net = p.price / 50, s.gross = s.net * 10 WHERE s.id = 2;
SELECT * FROM sale;
UPDATE sale s, part p SET p.price = LENGTH(s.note), s.note = CONCAT(s.note, 'xy') WHERE p.sale_id = s.id AND s.id = 1;
UPDATE part p, sale s SET s.net = s.net + 5, p.price = s.net WHERE p.sale_id = s.id AND s.id = 2;
SELECT * FROM part;
UPDATE sale s, part p SET s.net = s.net + 1, p.price = s.net WHERE s.id = 1 AND p.id = 4;
SELECT * FROM sale, part;
