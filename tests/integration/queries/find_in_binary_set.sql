CREATE TABLE posts (tags SET('a', 'b', 'abc', 'é') COLLATE utf8mb4_bin);
INSERT INTO posts VALUES ('b,abc,é'), ('a'), (NULL);
SELECT tags, FIND_IN_SET('ABC', tags), FIND_IN_SET('É', tags), FIND_IN_SET('ABC', CONCAT(tags)), FIND_IN_SET(UPPER(tags), tags) FROM posts;
