"""The shapes that the planner rewrites, on skewed tables that are large enough for it to do so."""

from differential.scenario import Scenario

NUMBERS = ("(SELECT a.n + 10 * b.n + 100 * c.n + 1000 * d.n AS n FROM plan_digits a, "
           "plan_digits b, plan_digits c, plan_digits d WHERE d.n < 2) numbers")

SCENARIO = Scenario(
    name="plans",
    choices={
        "n": (0, 1, 1, 2, 3, 5, 7, 11, 29, 40, "NULL", "'2'"),
        "id": range(0, 2000, 37),
        "small": range(1, 12),
        "not": ("", "", "NOT "),
        "direction": ("", " DESC"),
        "comparison": ("=", "=", "<", ">=", "<>"),
        "join": ("JOIN", "JOIN", "LEFT JOIN"),
        "label": ("'a'", "'A'", "'b'", "'b '", "'c'", "'zz'"),
        "limit": ("LIMIT {small}", "LIMIT {small}, {small}", "LIMIT {id}, 3"),
        "sale_key": ("s.shop", "s.buyer", "s.day", "s.amount"),
        "sale_filter": (
            "s.shop {comparison} {n}", "s.buyer {not}IN ({n}, {n})", "s.day {comparison} {n}",
            "s.label {comparison} {label}", "s.amount {not}BETWEEN {n} AND {n}", "s.id < {id}",
            "s.day IS {not}NULL", "NOT s.shop", "({n} IS NULL OR s.buyer = {n})"),
        "shop_filter": ("h.id {comparison} {n}", "h.code = CONCAT('s', {small})", "h.code = 's3'",
                        "h.region {comparison} {n}", "h.label = {label}"),
        "buyer_filter": ("b.id {comparison} {n}", "b.region {not}IN ({n}, {n})", "b.shop = {n}"),
        "link": ("s.shop = h.id", "h.id = s.shop", "s.label = h.label", "s.buyer = h.region"),
        "tag_filter": (
            "t.tag IN ({n}, {small})", "t.tag IN ({n}, {n}, {small}, {small})",
            "t.tag {not}IN (1, {n}, 40)", "(t.tag < {small} OR t.tag > {n})",
            "t.label IN ({label}, {label}, 'c')", "(t.label IS NULL OR t.label = {label})"),
        "group": ("s.shop", "s.buyer", "s.shop, s.day", "s.day"),
        "extremum": ("MIN({sale_key})", "MAX({sale_key})", "MAX(s.id)", "MIN(s.day), MAX(s.day)"),
        "where": ("", "WHERE {sale_filter}", "WHERE {sale_filter} AND {sale_filter}"),
    },
    setup="CREATE TABLE plan_digits (n INT PRIMARY KEY); "
          "INSERT INTO plan_digits VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9); "
          "CREATE TABLE plan_shops (id INT PRIMARY KEY, code VARCHAR(9) UNIQUE, region TINYINT, "
          "label VARCHAR(3), KEY (region)); "
          "CREATE TABLE plan_buyers (id BIGINT UNSIGNED PRIMARY KEY, shop INT, region INT, "
          "KEY (shop)); "
          "CREATE TABLE plan_sales (id INT PRIMARY KEY, shop INT, buyer INT, day INT, "
          "amount DECIMAL(6, 1), label VARCHAR(5), KEY (shop, day), KEY (buyer), KEY (day DESC), "
          "KEY (buyer, amount), KEY (label, day)); "
          "INSERT INTO plan_shops SELECT n, CONCAT('s', n), NULLIF(n % 4, 3), "
          "ELT(n % 4 + 1, 'a', 'B', 'c') FROM plan_digits; "
          "INSERT INTO plan_buyers SELECT n, n % 11, NULLIF(n % 5, 4) FROM " + NUMBERS
          + " WHERE n < 40; "
          "INSERT INTO plan_sales SELECT n, IF(n % 3, 1, NULLIF(n % 11, 6)), "
          "NULLIF(n * n % 23, 2), IF(n % 4, n * 7 % 41, NULL), IF(n % 9, n * 13 % 97 / 2, NULL), "
          "ELT(n % 7 + 1, 'a', 'A', 'a ', 'b', 'B', 'c') FROM " + NUMBERS + "; "
          "CREATE TABLE plan_tags (sale INT, tag INT, label VARCHAR(3), PRIMARY KEY (sale, tag), "
          "KEY (sale, label DESC)); "
          "INSERT INTO plan_tags SELECT IF(n < 100, n % 2, n DIV 3), "
          "IF(n < 100, n DIV 2, n * 5 % 13), ELT(n % 5 + 1, 'a', 'A', 'b', 'c') FROM " + NUMBERS,
    queries=(
        # Order after a single row, and sorting before the join.
        "SELECT s.id, h.id FROM plan_shops h JOIN plan_sales s ON {link} WHERE {shop_filter} "
        "ORDER BY s.day{=direction}, s.id{=direction}, h.id {limit}",
        "SELECT s.id, s.day FROM plan_shops h JOIN plan_sales s ON s.shop = h.id "
        "WHERE h.code = CONCAT('s', {small}) ORDER BY h.region, s.day{=direction}, "
        "s.id{=direction} {limit}",
        "SELECT s.id, h.code, b.region FROM plan_sales s {join} plan_shops h ON h.id = s.shop "
        "AND {shop_filter} {join} plan_buyers b ON b.id = s.buyer {where} "
        "ORDER BY {sale_key}{direction}, s.id {limit}",
        "SELECT s.id FROM plan_sales s LEFT JOIN plan_shops h ON h.id = s.buyer "
        "WHERE h.region IS {not}NULL ORDER BY s.amount{direction}, s.id {limit}",
        "SELECT DISTINCT s.amount FROM plan_sales s {join} plan_buyers b ON b.shop = s.shop "
        "AND {buyer_filter} ORDER BY s.amount{direction} {limit}",
        "SELECT s.amount, COUNT(b.id) AS n FROM plan_sales s {join} plan_buyers b "
        "ON b.shop = s.shop {where} GROUP BY s.amount HAVING n > {small} ORDER BY 1 {limit}",
        # Implied conditions.
        "SELECT COUNT(*), SUM(s.id) FROM plan_sales s, plan_shops h WHERE "
        "({=link} AND {sale_filter} AND {shop_filter}) OR ({=link} AND {shop_filter}) OR "
        "({link} AND {sale_filter} AND {shop_filter})",
        "SELECT h.id, COUNT(s.id) FROM plan_shops h LEFT JOIN plan_sales s ON "
        "({=link} AND {sale_filter}) OR ({=link} AND {sale_filter} AND {shop_filter}) GROUP BY 1",
        "SELECT COUNT(*), SUM(s.id), SUM(b.id) FROM plan_shops h {join} plan_sales s ON {link} "
        "AND {sale_filter} {join} plan_buyers b ON b.shop = s.shop WHERE {shop_filter}",
        "SELECT COUNT(*), SUM(s.id), SUM(h.id) FROM plan_buyers b {join} plan_shops h "
        "ON h.region = b.id AND {shop_filter} {join} plan_sales s ON s.buyer = h.region "
        "WHERE {buyer_filter}",
        "SELECT COUNT(*), SUM(s.id) FROM plan_sales s JOIN plan_shops h "
        "ON s.shop = h.id OR s.id = h.region WHERE {shop_filter}",
        # Semi-joins.
        "SELECT COUNT(*), SUM(s.id) FROM plan_sales s WHERE {not}EXISTS (SELECT 1 "
        "FROM plan_buyers b WHERE b.shop = s.shop AND s.day = b.region AND {buyer_filter})",
        "SELECT COUNT(*), SUM(s.id) FROM plan_sales s WHERE ({sale_key}, {sale_key}) {not}IN "
        "(SELECT b.shop, b.region FROM plan_buyers b WHERE {buyer_filter})",
        "SELECT COUNT(*), SUM(id) FROM plan_sales WHERE (day, shop) IN (SELECT MAX(s.day), s.shop "
        "FROM plan_sales s {where} GROUP BY s.shop) OR id = {id}",
        "SELECT COUNT(*), SUM(id) FROM plan_sales WHERE (amount, buyer) IN "
        "(SELECT MIN(s.amount), s.buyer FROM plan_sales s {where} GROUP BY s.buyer)",
        "SELECT h.id FROM plan_shops h LEFT JOIN plan_sales s ON {link} AND {sale_filter} "
        "WHERE s.id IS NULL",
        # One scan over several ranges of a key. Two keys have too many entries for that.
        "SELECT COUNT(*), SUM(s.id) FROM plan_sales s WHERE s.id < {id} AND {not}EXISTS "
        "(SELECT 1 FROM plan_tags t WHERE {tag_filter} AND t.sale = s.id)",
        "SELECT b.id, (SELECT CONCAT(COUNT(*), ' ', SUM(t.tag)) FROM plan_tags t "
        "WHERE {tag_filter} AND t.sale = b.id * {small}) FROM plan_buyers b",
        "SELECT b.id, t.tag, t.label FROM plan_buyers b {join} plan_tags t ON t.sale = b.id "
        "AND {tag_filter} WHERE {buyer_filter}",
        # Skip scans, pushdown and stored counts.
        "SELECT {=group}, {extremum} FROM plan_sales s {where} GROUP BY {=group}",
        "SELECT {=group}, {extremum} FROM plan_sales s GROUP BY {=group} DESC LIMIT 3",
        "SELECT UPPER(RTRIM(label)), MIN(day), MAX(day) FROM plan_sales s "
        "WHERE label {comparison} {label} GROUP BY label",
        "SELECT DISTINCT {group} FROM plan_sales s {where}",
        "SELECT s.shop, SUM(amount) FROM plan_sales s GROUP BY s.shop HAVING s.shop = {n}",
        "SELECT COUNT(*), COUNT(1), COUNT(id) + 1 FROM plan_sales",
        "SELECT COUNT(day), COUNT(NULL) FROM plan_sales",
    ),
    writes=(
        "DELETE FROM plan_sales WHERE id = {id}",
        "BEGIN; REPLACE INTO plan_sales VALUES ({id} + 2000, {small}, {small}, {id}, 99, 'b'); "
        "SELECT shop, MAX(day) FROM plan_sales GROUP BY shop; ROLLBACK",
        "BEGIN; REPLACE INTO plan_tags VALUES (35, {small}, {label}); SELECT b.id, (SELECT "
        "SUM(t.tag) FROM plan_tags t WHERE {tag_filter} AND t.sale = b.id) FROM plan_buyers b; "
        "ROLLBACK",
    ),
    checks=("SELECT COUNT(*) FROM plan_sales",),
)
