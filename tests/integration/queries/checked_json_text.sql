-- Text with a JSON check, as in a dump, is nested in JSON instead of being quoted.
CREATE TABLE events (body LONGTEXT CHECK (JSON_VALID(body)), envelope TEXT AS (JSON_OBJECT('a', body)) STORED);
INSERT INTO events (body) VALUES ('[1]');
CHECK TABLE events;
ALTER TABLE events ADD batch TEXT AS (JSON_ARRAY(body));
SELECT * FROM events;
