SELECT JSON_EQUALS('{"id": 1234567890123456788}', '{"id": 1234567890123456789}');
SELECT JSON_EQUALS('1', '1.0'), JSON_EQUALS('1E+2', '100'), JSON_EQUALS('-0', '0.0e5'), JSON_EQUALS('-0.05', '-5e-2'), JSON_EQUALS('-5', '5');
SELECT JSON_EQUALS('0.1', '0.10000000000000000001'), JSON_EQUALS('1e400', '1e401');
SELECT JSON_CONTAINS('{"a": 1}', '1', '$.b'), JSON_CONTAINS('[1]', '1', '$[3]'), JSON_CONTAINS('{"a": 1}', NULL, '$.b'), JSON_CONTAINS('{', '1', '$.b');
SELECT JSON_SEARCH('["M\\u00fcnchen", "a\\/b"]', 'one', 'München'), JSON_SEARCH('["\\u00fc"]', 'one', '%u00%');
SELECT JSON_SEARCH('{"a": ["x\\/y", {"b": "x/z"}], "c": "x\\ny"}', 'all', 'x__');
