"""Drivers choose a language's integer class by a column's width and signedness."""

from pymysql.constants import FIELD_TYPE, FLAG

from harness import query_rows
from harness.tenant import Tenant


def read_integer_types(connection, statement):
    with connection.cursor() as cursor:
        cursor.execute(statement)
        return {
            field.name: (field.type_code, bool(field.flags & FLAG.UNSIGNED))
            for field in cursor._result.fields
            if field.type_code in (FIELD_TYPE.LONG, FIELD_TYPE.LONGLONG)
        }


def test_integer_columns_of_metadata_have_mariadbs_types(account, mariadb):
    tenants = Tenant.create_in_account(account), Tenant.create_in_mariadb(mariadb)
    for tenant in tenants:
        tenant.execute("CREATE TABLE t (id INT PRIMARY KEY)")
    with tenants[0].connect() as subject, tenants[1].connect() as oracle:
        statements = [
            "SHOW INDEX FROM t", "SHOW TABLE STATUS", "SHOW PROCESSLIST", "SHOW WARNINGS"]
        statements += [
            f"SELECT * FROM information_schema.{table} LIMIT 0"
            for (table,) in query_rows(subject, "SHOW TABLES FROM information_schema")]
        for statement in statements:
            types = read_integer_types(subject, statement)
            assert types.items() <= read_integer_types(oracle, statement).items(), statement


def test_signed_metadata_column_allows_a_negative_difference(tenant):
    assert tenant.execute(
        "CREATE TABLE t (id INT PRIMARY KEY)",
        "SELECT non_unique - 1 FROM information_schema.statistics WHERE table_schema = DATABASE()",
    ) == [(-1,)]
