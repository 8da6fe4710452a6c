"""A generated statement, with what is specified about its outcome."""

from dataclasses import dataclass
from typing import Callable, Optional

# Stands after the filter of a write. MariaDB's indexes can match a constant that was rounded to the
# column's type, and a write cannot be repeated, so there this becomes a term that forces a scan.
SCAN_MARKER = "/* scan */"
ISOLATION_LEVELS = ("READ UNCOMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
LOCKING_CLAUSES = ("FOR UPDATE", "LOCK IN SHARE MODE", "FOR UPDATE SKIP LOCKED")


@dataclass(frozen=True)
class Statement:
    sql: str
    category: str
    is_ordered: bool = False
    # The result may hold any one of several strings that the collation considers equal, and sums
    # of doubles that were added in any order.
    is_aggregated: bool = False
    # The result has only table columns, so their lengths and flags are compared too.
    has_exact_metadata: bool = False
    # Queries that compare the state which the statement changed.
    checks: tuple["Statement", ...] = ()
    # Simpler statements; the first that also differs is reported instead.
    list_reductions: Optional[Callable[[], list["Statement"]]] = None
    # Of a reduced expression: its template, and a query that must give the same result.
    template: str = ""
    equivalent_sql: Optional[str] = None
    # The row count of an upsert that can assign NULL to a nullable column with a default.
    max_null_upsert_count: int = 0
    on_success: Optional[Callable[[], None]] = None
    session: str = ""  # Statements with equal values share a connection.
    login: Optional[str] = None  # If set, it runs on a new connection; the password is the name.
    parameters: tuple[str, ...] = ()  # The literals to bind, if it is a prepared statement.
    calls_program: bool = False  # Even a SELECT may then write.
    has_exact_row_count: bool = True

    def __str__(self) -> str:
        prefix = f"AS {self.login}: " if self.login else ""
        suffix = f" BIND {' | '.join(self.parameters)}" if self.parameters else ""
        return prefix + self.sql + suffix

    def is_repeatable(self) -> bool:
        """Whether it is a query of the main login that changes nothing."""
        return (self.sql.startswith(("SELECT", "WITH")) and not self.login
                and not self.calls_program and ":=" not in self.sql and " INTO @" not in self.sql)
