-- Paths over repeated keys, scalars and the ends of arrays.
SELECT JSON_VALUE('{"a": [1], "a": 2}', '$.a'), JSON_QUERY('{"a": 1, "a": [2]}', '$.a'), JSON_EXISTS('{"a": 1, "a": {"b": 2}}', '$.a.b');
SELECT JSON_EXTRACT('{"a": 1, "a": 2}', '$.a'), JSON_EXTRACT('{"a": 1, "a": {"b": 2}}', '$.a.b'), JSON_EXTRACT('[{"a": 1, "a": 2}]', '$[*].a');
SELECT JSON_SET('{"a": {}, "a": {"b": 2}}', '$.a.b', 3), JSON_REMOVE('{"a": 1, "a": {"b": 2}}', '$.a.b');
SELECT JSON_VALUE('[{"x": 1}, "b"]', '$[*][0]'), JSON_VALUE('[1, 2]', '$[1][0]'), JSON_EXTRACT('[1, [2]]', '$[*][0]');
SELECT JSON_ARRAY_INSERT('[1, 2, 3]', '$[last]', 9), JSON_ARRAY_INSERT('[1, 2, 3]', '$[-2]', 9), JSON_ARRAY_INSERT('[1, 2, 3]', '$[-4]', 9), JSON_ARRAY_INSERT('[1, 2, 3]', '$[-5]', 9);
CREATE TABLE documents (body TEXT);
INSERT INTO documents VALUES ('{"a": "b"}');
UPDATE documents SET body = JSON_REMOVE(body, '$');
UPDATE documents SET body = JSON_SEARCH(body, 'some', 'b');
SELECT body FROM documents;
