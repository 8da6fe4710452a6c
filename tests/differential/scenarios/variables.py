"""User variables that a statement both assigns and reads."""

from differential.scenario import Scenario

SCENARIO = Scenario(
    name="variables",
    choices={
        "id": range(1, 8),
        "amount": ("0.40", "0.35", "-0.75", "12.5", "3", "0", "99.99", "NULL"),
        "label": ("'a'", "'a'", "'A'", "'b'", "'7'", "'1.5'", "NULL"),
        "row": ("{amount}, {amount}, {id}, {label}, NULL, NULL",),
        "initial": ("0", "0", "1", "0.0", "0.5", "1 / 3", "0e0", "''", "'0'"),
        # MariaDB would send text in a DECIMAL column if the variable started as a decimal.
        "initial_text": ("0", "0e0", "''", "'a'"),
        "text": ("label", "CONCAT(@v, ',', id)", "CONCAT_WS('', @v, label)"),
        "number": ("amount", "amount", "weight", "quantity", "1", "0.25", "amount / 4"),
        "value": (
            "@v + {number}", "@v + {number}", "@v - {number}", "{number} + @v * 2", "{number}",
            "@v + IFNULL({number}, 0)", "IF(quantity > 3, @v + {number}, {number})",
            "ROUND(@v + {number}, 1)", "GREATEST(@v, {number})", "COALESCE({number}, @v)",
        ),
        "read": (
            "@v", "@v", "@v + 1", "@v * 1.5", "@v / 2", "@v > {number}", "@v = label",
            "@v IS NULL", "CAST(@v AS DECIMAL(9,3))", "FORMAT(@v, 2)", "@v BETWEEN 0.3 AND 1.2",
            "ROUND(@v, 1)", "IF(@v, 1, 0)",
        ),
        "order": ("id", "id DESC", "quantity, id"),
    },
    setup="CREATE TABLE ledger (id INT PRIMARY KEY, amount DECIMAL(8,2), weight DOUBLE, "
          "quantity INT, label VARCHAR(9), balance DECIMAL(12,3), note VARCHAR(90)); "
          "INSERT INTO ledger VALUES (1, {row}), (2, {row}), (3, {row}), (4, {row}), (5, {row})",
    queries=(
        # Of a double in an integer variable, MariaDB's text is malformed: "0." for 0.4.
        "SET @v = {initial}; SELECT @v := @v + amount, CONCAT(@v), LENGTH(@v) FROM ledger",
        "SET @v = {initial_text}; SELECT id, @v := {text}, {read} FROM ledger; SELECT @v",
        "SET @v = {initial}; SELECT id, @v := {value} FROM ledger ORDER BY {order}; SELECT @v",
        "SET @v = {initial}; SELECT id, {read}, @v := {value}, {read} FROM ledger ORDER BY {order}",
        "SET @v = {initial}; SELECT id, @v := {value} FROM ledger, (SELECT @v := {initial}) i",
        "SET @v = {initial}; SELECT id, total, {read} "
        "FROM (SELECT *, @v := {value} AS total FROM ledger ORDER BY id) totals",
        "SET @n = 0; SELECT id FROM (SELECT id, @n := @n + 1 AS n FROM ledger ORDER BY {order}) r "
        "WHERE n IN (FLOOR((@n + 1) / 2), CEIL((@n + 1) / 2))",
        "SET @n = 0, @p = ''; SELECT id, @n := IF(@p = label, @n + 1, 1), @p := label "
        "FROM ledger ORDER BY label, id",
        "SET @v = {initial}; SELECT {value} INTO @v FROM ledger WHERE id = {id}; "
        "SELECT id, {read} FROM ledger",
    ),
    writes=(
        "SET @v = {initial_text}; UPDATE ledger SET note = (@v := {text}), balance = @v * 1.0 "
        "ORDER BY {order}",
        "REPLACE INTO ledger VALUES ({id}, {row})",
        "SET @v = {initial}; UPDATE ledger SET balance = (@v := {value}) ORDER BY {order}",
        "SET @v = {initial}; UPDATE ledger SET note = (@v := {value}), balance = @v * 1.0 "
        "ORDER BY {order}",
        "SET @v = {initial}; DROP TABLE IF EXISTS sums; CREATE TEMPORARY TABLE sums AS "
        "SELECT id, @v := {value} AS total FROM ledger; SELECT * FROM sums",
    ),
    checks=("SELECT * FROM ledger",),
)
