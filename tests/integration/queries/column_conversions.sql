-- Copies between columns of different types.
CREATE TABLE sources (id INT PRIMARY KEY, flags BIT(8), digits VARCHAR(3), amount FLOAT, KEY (flags));
INSERT INTO sources VALUES (1, 1, '2', 1234567.75), (2, 49, '0', 0.1), (3, 0, '7', 1e20);
SELECT id FROM sources WHERE flags = x'01';
CREATE TABLE targets (short_text VARCHAR(30), long_text TEXT);
INSERT INTO targets SELECT flags, flags FROM sources;
INSERT INTO targets SELECT amount, amount FROM sources;
INSERT INTO targets SELECT COALESCE(amount), COALESCE(amount) FROM sources;
SELECT HEX(short_text), HEX(long_text) FROM targets;
ALTER TABLE sources MODIFY flags VARCHAR(5), MODIFY digits BIT(8), MODIFY amount VARCHAR(30);
SELECT flags, digits + 0, amount FROM sources;
