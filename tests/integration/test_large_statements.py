"""Generated statements that are long but not deeply nested."""

import random

import pytest

from harness.tenant import Tenant


@pytest.mark.parametrize("operator, expected_count", [("UNION ALL", 3000), ("UNION", 700)])
def test_long_union(tenant: Tenant, operator: str, expected_count: int) -> None:
    union = f" {operator} ".join(f"SELECT {index % 700} AS n" for index in range(3000))
    assert tenant.execute(union) == [(index % 700,) for index in range(expected_count)]
    assert tenant.execute(f"CREATE VIEW numbers AS {union}", "SELECT COUNT(*) FROM numbers") == [
        (expected_count,)]


def test_regexp_with_many_alternatives(tenant: Tenant) -> None:
    words = "|".join(f"term{index:04}" for index in range(3000))
    pattern = rf"^(?:{words})+?[])*[:digit:]]{{1,2}}\\)\\Q*\\E$"
    assert tenant.execute(
        f"SELECT text REGEXP '{pattern}' FROM "
        "(SELECT 'term2999TERM0001*7)*' AS text UNION ALL SELECT 'term2999C)*') texts"
    ) == [(1,), (0,)]


def insert_rows(tenant: Tenant, table: str, rows) -> None:
    columns = ", ".join(f"c{index} INT" for index in range(len(rows[0])))
    values = ", ".join(map(str, rows)).replace("None", "NULL")
    tenant.execute(f"CREATE TABLE {table} ({columns})", f"INSERT INTO {table} VALUES {values}")


@pytest.mark.parametrize("column_count", [2, 3, 6])
def test_row_membership_with_nulls(tenant: Tenant, column_count: int) -> None:
    generator = random.Random(column_count)
    members, operands = (
        [tuple(None if generator.random() < null_share else generator.randrange(9)
               for _ in range(column_count)) for _ in range(row_count)]
        for row_count, null_share in [(12, 0.15), (400, 0.4)]
    )
    operands += members

    def get_membership(operand):
        if None not in operand and operand in members:
            return 1
        return None if any(
            all(None in pair or pair[0] == pair[1] for pair in zip(operand, member))
            for member in members
        ) else 0

    insert_rows(tenant, "members", members)
    insert_rows(tenant, "operands", operands)
    expected = [(get_membership(operand),) for operand in operands]
    assert set(expected) == {(0,), (1,), (None,)}
    row = ", ".join(f"c{index}" for index in range(column_count))
    for source in ["SELECT * FROM members", str(members)[1:-1].replace("None", "NULL")]:
        assert tenant.execute(f"SELECT ({row}) IN ({source}) FROM operands") == expected


def test_row_not_in_large_subquery_with_nulls(tenant: Tenant) -> None:
    """Comparing each pair of rows would take 10 billion steps."""
    numbers = range(50_000)
    insert_rows(tenant, "members", [row for n in numbers for row in [(n, None), (None, n)]])
    insert_rows(tenant, "operands", [(n + 49_990, n + 49_995) for n in range(100_000)])
    assert tenant.execute(
        "SELECT COUNT(*) FROM operands WHERE (c0, c1) NOT IN (SELECT * FROM members)"
    ) == [(99_990,)]
