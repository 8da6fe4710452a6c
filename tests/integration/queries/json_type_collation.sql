SET NAMES utf8mb4 COLLATE utf8mb4_bin;
CREATE TABLE documents (body JSON);
INSERT INTO documents VALUES ('{}'), ('[]'), (NULL);
SELECT LOCATE(JSON_TYPE(body), 'object'), LOCATE('object', JSON_TYPE(body)), INSTR(JSON_TYPE(body), 'object') FROM documents;
SELECT body FROM documents WHERE STRCMP(JSON_TYPE(body), 'e') > 0;
SELECT body FROM documents WHERE STRCMP(JSON_TYPE(body), 'é') > 0;
SELECT IFNULL(JSON_TYPE(body), 'none') = 'object', LOWER(JSON_TYPE(body)) = 'OBJECT', CONCAT(JSON_TYPE(body), 'é') = 'objecté' FROM documents;
SELECT GREATEST(JSON_TYPE(body), 'b'), _latin1 'object' = JSON_TYPE(body), 'object' = JSON_TYPE(body) FROM documents;
