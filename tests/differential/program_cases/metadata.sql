CREATE PROCEDURE p( IN a INT UNSIGNED, /* b */ OUT b VARCHAR(3) CHARSET latin1) MODIFIES SQL DATA
  SQL SECURITY INVOKER COMMENT 'it''s' BEGIN /* inside */ SELECT 'é'; END
/*!50003 CREATE*/ /*!50003 FUNCTION f(d DATETIME(3)) RETURNS VARCHAR(10) DETERMINISTIC RETURN d */
CREATE FUNCTION g() RETURNS DECIMAL(5,2) UNSIGNED NO SQL RETURN 1
ALTER FUNCTION g READS SQL DATA COMMENT 'changed'
SELECT routine_name, routine_type, data_type, character_maximum_length, numeric_precision, collation_name,
  dtd_identifier, routine_definition, is_deterministic, sql_data_access, security_type, sql_mode,
  routine_comment, character_set_client, collation_connection, database_collation
  FROM information_schema.routines WHERE routine_schema = DATABASE() ORDER BY 1
SELECT specific_name, ordinal_position, parameter_mode, parameter_name, data_type, character_octet_length,
  datetime_precision, character_set_name, dtd_identifier, routine_type
  FROM information_schema.parameters WHERE specific_schema = DATABASE() ORDER BY 1, 2
SET time_zone = '+02:00'
CREATE EVENT a ON SCHEDULE EVERY '1:30' HOUR_MINUTE STARTS '2037-01-01' ENDS '2037-02-01' COMMENT 'c' DO DO 1
CREATE EVENT b ON SCHEDULE AT '2037-01-01' + INTERVAL 1 DAY ON COMPLETION PRESERVE DISABLE DO BEGIN END
CREATE EVENT c ON SCHEDULE EVERY 2 QUARTER STARTS '2037-01-01' DISABLE ON SLAVE DO DO 1
CREATE EVENT d ON SCHEDULE AT '2001-01-01' DO DO 1
CREATE EVENT e ON SCHEDULE AT '2001-01-01' ON COMPLETION PRESERVE DO DO 1
CREATE EVENT f ON SCHEDULE EVERY 0 DAY DO DO 1
CREATE EVENT f ON SCHEDULE EVERY 1 DAY STARTS '2037-01-02' ENDS '2037-01-01' DO DO 1
CREATE EVENT f ON SCHEDULE AT 'soon' DO DO 1
CREATE EVENT A ON SCHEDULE EVERY 1 DAY DO DO 1
CREATE EVENT IF NOT EXISTS a ON SCHEDULE EVERY 1 DAY DO DO 1
ALTER EVENT a RENAME TO b
ALTER EVENT a RENAME TO a
ALTER EVENT a ON SCHEDULE AT '2001-01-01'
ALTER EVENT missing ENABLE
ALTER EVENT b ON SCHEDULE EVERY '2 3:4:5' DAY_SECOND STARTS '2037-03-04' RENAME TO g ENABLE DO DO 2
SELECT event_name, time_zone, event_definition, event_type, execute_at, interval_value, interval_field,
  starts, ends, status, on_completion, last_executed, event_comment
  FROM information_schema.events WHERE event_schema = DATABASE() ORDER BY 1
SHOW CREATE PROCEDURE missing
SHOW CREATE TRIGGER missing
SHOW CREATE EVENT missing
CREATE EVENT bounded ON SCHEDULE EVERY 1 HOUR STARTS '2035-01-01' ENDS '2035-06-01' DISABLE DO DO 1
ALTER EVENT bounded ON SCHEDULE EVERY 5 HOUR STARTS '2035-02-01'
SELECT starts, ends FROM information_schema.events WHERE event_schema = DATABASE() AND event_name = 'bounded'
ALTER EVENT bounded ON SCHEDULE AT '2035-07-01'
ALTER EVENT bounded ON SCHEDULE EVERY 5 HOUR STARTS '2035-02-01'
SELECT starts, ends FROM information_schema.events WHERE event_schema = DATABASE() AND event_name = 'bounded'
DROP EVENT bounded
