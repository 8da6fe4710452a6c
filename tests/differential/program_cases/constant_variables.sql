SET time_zone = '+00:00'
CREATE FUNCTION round_amount(amount DECIMAL(9, 5), scale INT) RETURNS TEXT RETURN CONCAT(ROUND(amount, scale), ' ', TRUNCATE(amount, scale))
SELECT round_amount(1.23456, 1), round_amount(1.23456, 3), round_amount(123.456, -1), round_amount(1.5, NULL)
CREATE FUNCTION parse_date(input TEXT, pattern TEXT) RETURNS TEXT RETURN STR_TO_DATE(input, pattern)
SELECT parse_date('01.03.2024', '%d.%m.%Y'), parse_date('10:11', '%H:%i'), parse_date('2024-03-01 1.5', '%Y-%m-%d %s.%f')
CREATE FUNCTION convert_moment(moment TEXT) RETURNS TEXT
  RETURN CONCAT_WS(' ', UNIX_TIMESTAMP(moment), TIME(moment), TIMESTAMP(moment), TIME_TO_SEC(moment),
  TIMEDIFF(moment, '2024-03-01 09:00:00'), CONVERT_TZ(moment, '+00:00', '+01:00'), UNIX_TIMESTAMP(CONCAT(moment, '')))
SELECT convert_moment('2024-03-01 10:00:00')
CREATE FUNCTION get_seconds(moment TEXT) RETURNS TEXT RETURN UNIX_TIMESTAMP(moment)
SELECT get_seconds('2024-03-01 10:00:00.25'), get_seconds('2024-03-01')
CREATE TABLE prices (id INT PRIMARY KEY, amount DECIMAL(9, 5), scale INT, label TEXT)
CREATE TRIGGER set_label BEFORE INSERT ON prices FOR EACH ROW SET NEW.label = ROUND(NEW.amount, NEW.scale)
INSERT INTO prices VALUES (1, 1.23456, 2, ''), (2, 1.23456, 3, '')
CREATE PROCEDURE list_prices() FOR digits IN 0..2 DO SELECT label, ROUND(amount, digits) FROM prices ORDER BY id; END FOR
CALL list_prices()
CREATE PROCEDURE find_member() BEGIN DECLARE members SET('a', 'b', 'c') DEFAULT 'b,c'; SELECT FIND_IN_SET('c', members); END
CALL find_member()
CREATE PROCEDURE get_neighbours(distance INT) SELECT LAG(id, distance) OVER (ORDER BY id) FROM prices ORDER BY id
CALL get_neighbours(NULL)
