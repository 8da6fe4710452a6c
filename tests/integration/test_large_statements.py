"""Generated statements that are long but not deeply nested."""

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
