"""Values at the limits of each column type's encoding in the binlog."""

import itertools

ALL_BYTES = f"X'{bytes(range(256)).hex()}'"
TEXTS = ["''", "'a'", "'A'", "'a '", r"'é''\\\0\n\"'"]
VALUES_BY_TYPE = {
    **{name: [-2 ** (bits - 1), -1, 0, 2 ** (bits - 1) - 1] for name, bits in [
        ("TINYINT", 8), ("SMALLINT", 16), ("MEDIUMINT", 24), ("INT", 32), ("BIGINT", 64)]},
    "TINYINT UNSIGNED": [255], "MEDIUMINT UNSIGNED": [2 ** 24 - 1], "INT(7) ZEROFILL": [5, 2 ** 31],
    "BIGINT UNSIGNED": [2 ** 64 - 1],
    "DECIMAL(65,30)": ["-" + "9" * 35 + "." + "9" * 30, "0." + "0" * 29 + "1", "1000000000.5", 0],
    "DECIMAL(9,0)": [-999999999, 7], "DECIMAL(4,4)": ["-0.0001"], "DECIMAL(10,2)": ["-1234.05"],
    "FLOAT": ["0.1", "16777215", "-3.40282e38", "1e-45", "1.2345678"], "FLOAT(7,3)": ["1234.567"],
    "DOUBLE": ["0.1", "1.7976931348623157e308", "5e-324", "1e15", "1/3e0"], "DOUBLE(20,4)": [-1.1],
    "BIT(1)": [0, 1], "BIT(13)": [4097], "BIT(64)": [2 ** 64 - 1], "YEAR": [0, 1901, 2155],
    "DATE": ["'0000-00-00'", "'2020-00-05'", "'2021-02-31'", "'9999-12-31'"],
    **{f"TIME({scale})": ["'-838:59:59'", "'-00:00:00.654321'", "'-1:02:03.01'", "'100:00:00.9'"]
       for scale in [0, 1, 4, 6]},
    **{f"DATETIME({scale})": [0, "'0001-01-01'", "'9999-12-31 23:59:59.012345'"]
       for scale in [0, 2, 3, 6]},
    **{f"TIMESTAMP({scale}) NULL": [0, "'1970-01-02 00:00:01.5'", "'2038-01-18 03:14:07.012345'"]
       for scale in [0, 1, 5]},
    "CHAR(10)": TEXTS, "CHAR(255)": ["REPEAT('🍮', 255)", "'🍺'"], "VARCHAR(63)": TEXTS,
    "VARCHAR(64)": TEXTS, "VARCHAR(300) CHARSET latin1": [*TEXTS, ALL_BYTES],
    "VARCHAR(9) CHARSET utf8mb3": TEXTS, "VARCHAR(9) COLLATE utf8mb4_unicode_520_ci": TEXTS,
    "VARCHAR(9) CHARSET sjis": ["'表''ソ'"], "TEXT CHARSET cp1251": ["'привет'"],
    "BINARY(4)": ["''", "X'0100'", "'a '"], "VARBINARY(300)": ["''", ALL_BYTES], "TINYTEXT": TEXTS,
    "MEDIUMBLOB": [f"REPEAT({ALL_BYTES}, 3000)"], "LONGTEXT": TEXTS, "JSON": ["'{\"a\": [1.0]}'"],
    "VARCHAR(200) COMPRESSED": ["''", "'a'", "REPEAT('ab', 100)"],
    "BLOB COMPRESSED": ["REPEAT('ab', 9000)"],
    "ENUM('2', '1', '')": [0, 1, 2, 3],
    "ENUM(" + ",".join(f"'m{index}'" for index in range(300)) + ")": [300],
    "SET(" + ",".join(f"'m{index}'" for index in range(64)) + ")": [0, "'m0,m63'"],
    "POINT": ["POINT(1, -2.5)"], "GEOMETRY": ["ST_GeomFromText('LINESTRING(0 0,1 1)', 4326)"],
    "UUID": ["'123e4567-e89b-12d3-a456-426655440000'", "'018f3c1e-0000-7000-8000-0000000000ff'"],
}


def format_columns_and_rows(types: list[str]) -> tuple[str, str]:
    """Returns the column definitions and the rows of a table whose first column is an integer."""
    rows = itertools.zip_longest(*(VALUES_BY_TYPE[name] for name in types), fillvalue="NULL")
    return (",".join(f"c{index} {name}" for index, name in enumerate(types)),
            ",".join(f"(0,{','.join(map(str, row))})" for row in rows))
