"""The stored programs that the clients of a history call."""

COMPLETE_TALLY = 111  # What archive.count_steps() adds to a token's tally, in three commits.

PROGRAM_SCHEMA = [
    "CREATE TABLE archive.tallies (token VARCHAR(40) PRIMARY KEY, total INT)",
    "CREATE TABLE archive.inbox (token VARCHAR(40), value BIGINT)",
    """CREATE PROCEDURE archive.add_to_tally(name VARCHAR(40), amount INT)
        INSERT INTO tallies VALUES (name, amount) ON DUPLICATE KEY UPDATE total = total + amount""",
    """CREATE PROCEDURE archive.count_steps(name VARCHAR(40)) BEGIN
        DECLARE amount INT;
        DECLARE amounts CURSOR FOR SELECT 3 UNION ALL SELECT 7;
        CALL add_to_tally(name, 1);
        OPEN amounts;
        START TRANSACTION;
        BEGIN
            DECLARE EXIT HANDLER FOR NOT FOUND COMMIT;
            LOOP
                FETCH amounts INTO amount;
                CALL add_to_tally(name, amount);
                SELECT amount + SLEEP(0.005);
            END LOOP;
        END;
        DO SLEEP(0.005);
        CALL add_to_tally(name, 100);
    END""",
    """CREATE PROCEDURE checking.record_call(name VARCHAR(40)) BEGIN
        CALL archive.count_steps(name);
        INSERT INTO procedure_call (token, value)
            SELECT token, total FROM archive.tallies WHERE token = name;
    END""",
    """CREATE PROCEDURE checking.record_random_value(name VARCHAR(40)) BEGIN
        DECLARE number BIGINT DEFAULT CRC32(CONCAT(NOW(6), RAND()));
        DO SLEEP(0.002);
        SET number = CRC32(CONCAT(number, NOW(6), RAND()));
        INSERT INTO call_in_transaction (token, value) VALUES (name, number);
        SELECT LAST_INSERT_ID(), number;
    END""",
    """CREATE FUNCTION checking.record_function_call(name VARCHAR(40)) RETURNS INT BEGIN
        INSERT INTO function_call (token, value) VALUES (name, 0);
        RETURN LAST_INSERT_ID();
    END""",
    """CREATE TRIGGER archive.forwards AFTER INSERT ON archive.inbox FOR EACH ROW
        INSERT INTO checking.trigger_row (token, value) VALUES (NEW.token, NEW.value + 1)""",
]
