-- ALTER TABLE rounds a fraction to an ordinal or a mask.
CREATE TABLE z (a DECIMAL(3,1), b DECIMAL(3,1), c DOUBLE, d FLOAT, e DOUBLE, f DECIMAL(6,1));
INSERT INTO z VALUES (1.5,1.5,1.5,1.5,2001.5,2001.5),(2.5,2.5,2.5,2.5,2002.5,2002.5),(1.7,1.7,1.7,1.7,2001.7,2001.7);
ALTER TABLE z MODIFY a ENUM('a','b','c'), MODIFY b SET('a','b'), MODIFY c ENUM('a','b','c'), MODIFY d SET('a','b'), MODIFY e YEAR, MODIFY f YEAR;
SELECT * FROM z;
