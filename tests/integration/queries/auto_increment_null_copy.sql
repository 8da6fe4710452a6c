-- A copy stores 0 for the NULL of an AUTO_INCREMENT column, and a rebuild in place refuses it.
CREATE TABLE counters (id INT AUTO_INCREMENT NULL UNIQUE);
INSERT INTO counters VALUES (1), (2);
UPDATE counters SET id = NULL WHERE id = 1;
ALTER TABLE counters MODIFY id INT AUTO_INCREMENT;
ALTER TABLE counters MODIFY id BIGINT NOT NULL;
ALTER TABLE counters MODIFY id BIGINT AUTO_INCREMENT;
SELECT id FROM counters ORDER BY id;
