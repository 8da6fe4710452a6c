CREATE TABLE weights (grams FLOAT(7,3));
INSERT INTO weights VALUES (0.1);
SELECT grams BETWEEN 0.0 AND 0.1, grams IN (0.1, 5), grams <= 0.1 FROM weights;
