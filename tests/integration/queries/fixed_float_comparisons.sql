CREATE TABLE weights (grams FLOAT(7,3));
INSERT INTO weights VALUES (0.1);
SELECT grams BETWEEN 0.0 AND 0.1, grams IN (0.1, 5), grams <= 0.1 FROM weights;
CREATE TABLE w (g FLOAT(7,3), h DOUBLE(7,3), k FLOAT(7,3), KEY(k));
INSERT INTO w VALUES (0.1,0.1,0.1);
SELECT g BETWEEN 0 AND 0.1, g IN (0.1,5), g IN (0.1), CASE g WHEN 0.1 THEN 1 ELSE 0 END, NULLIF(g,0.1), (g,1) IN ((0.1,1),(2,2)), (g,1) IN ((0.1,1)), (g,1)=(0.1,1), g IN (SELECT 0.1), g IN (SELECT h FROM w), g IN (h,5), g<=>0.1, h+h+h IN (0.3,1), h+h+h=0.3, (g,1) IN ((h,1),(2,2)) FROM w;
SELECT COUNT(*) FROM w WHERE k IN (0.1,5);
SELECT COUNT(*) FROM w WHERE k BETWEEN 0 AND 0.1;
SELECT COUNT(*) FROM w WHERE g BETWEEN 0.1 AND 0.1;
