"""The reported types of function results, and the interruption of long comparisons."""

from pymysql.constants import FIELD_TYPE

from harness.sql import get_error_number

STATEMENT_TIMEOUT_ERROR = 1969


def test_lengths_and_lock_results_have_32_bits(account):
    with account.connect() as connection, connection.cursor() as cursor:
        cursor.execute("SELECT LENGTH('a'), CHAR_LENGTH('a'), GET_LOCK('a', 0), RELEASE_LOCK('a')")
        assert {column[1] for column in cursor.description} == {FIELD_TYPE.LONG}


def test_timeout_interrupts_a_collated_comparison(account):
    with account.connect() as connection:
        assert get_error_number(
            connection, "SET STATEMENT max_statement_time = 0.5 FOR SELECT REPEAT('é', 30000000) "
            "COLLATE utf8mb4_uca1400_czech_as_cs = REPEAT('é', 30000000)",
        ) == STATEMENT_TIMEOUT_ERROR
