"""PyMySQL conveniences."""

from typing import TYPE_CHECKING, Any, Optional

import pymysql

if TYPE_CHECKING:
    Connection = pymysql.connections.Connection[Any]  # Generic only in the type stubs.
else:
    Connection = pymysql.connections.Connection


def open_connection(
    port: int, user: str, password: str, database: Optional[str] = None, **options: Any
) -> Connection:
    """Connects over loopback and with autocommit, unless `options` says otherwise."""
    defaults: dict[str, Any] = {
        "host": "127.0.0.1", "autocommit": True, "charset": "utf8mb4", "read_timeout": 120,
    }
    return pymysql.connect(
        port=port, user=user, password=password, database=database, **(defaults | options)
    )


def query_rows(connection: Connection, statement: str, parameters: Any = None) -> list[Any]:
    """Runs any statement and returns its rows, if any, as tuples."""
    with connection.cursor() as cursor:
        cursor.execute(statement, parameters)
        return list(cursor.fetchall())


def query_value(connection: Connection, statement: str, parameters: Any = None) -> Any:
    """Returns the result of a statement that yields one row of one column."""
    ((value,),) = query_rows(connection, statement, parameters)
    return value


def get_error_number(connection: Connection, statement: str) -> Optional[int]:
    """Runs a statement and returns its error number, or None if it succeeds."""
    try:
        query_rows(connection, statement)
    except pymysql.Error as error:
        return int(error.args[0])
    return None


def read_replies(connection: Connection, text: str) -> list[Any]:
    """Returns all that the client learns from each statement."""
    with connection.cursor() as cursor:
        cursor.execute(text)
        replies: list[Any] = []
        while not replies or cursor.nextset():
            result = getattr(cursor, "_result")
            replies.append((
                result.affected_rows, result.insert_id, result.warning_count, result.message,
                result.server_status, result.rows,
            ))
        return replies
