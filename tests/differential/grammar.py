"""Templates of scalar expressions, by the kind of their result.

A placeholder stands for an operand: {i} integer, {d} decimal, {f} double, {n} any number,
{x} exact number, {s} text, {b} bytes, {t} date or datetime, {h} time, {j} JSON, {p} predicate.
{t} and {h} may be strings; {T} and {H} have a temporal type. {v} has the kind of the result, and
{l} is a text column or literal. Other placeholders name a list in CONSTANTS.
"""

from differential.data import Kind

CONSTANTS = {
    "small": ("0", "1", "2", "3", "5", "-1", "-2"),
    "digits": ("0", "1", "2", "4", "-1"),
    "count": ("0", "1", "2", "3", "7"),
    "week_mode": tuple("01234567"),
    "unit": ("SECOND", "MINUTE", "HOUR", "DAY", "WEEK", "MONTH", "QUARTER", "YEAR", "MICROSECOND"),
    "clock_unit": ("SECOND", "MINUTE", "HOUR"),
    "compound_unit": ("YEAR_MONTH", "DAY_HOUR", "DAY_SECOND", "HOUR_MINUTE", "MINUTE_SECOND",
                      "SECOND_MICROSECOND"),
    "compound_amount": ("'1:2'", "'-1 10'", "'5'", "'1 2:3:4'"),
    "date_format": ("'%Y-%m-%d %H:%i:%s'", "'%W %D %M %y'", "'%a %b %e %c %j %w'",
                    "'%U %u %V %v %X %x'", "'%r %T %p %h %l %k %f %%'", "'%Y%m'"),
    "time_format": ("'%H:%i:%s'", "'%k %h %p %f'", "'%T'"),
    "formatted_date": ("'2020-01-31', '%Y-%m-%d'", "'31/1/20 1:2', '%d/%m/%y %H:%i'",
                       "'May 3rd 2021', '%M %D %Y'", "'2020-02-30', '%Y-%m-%d'",
                       "'2020 45', '%Y %j'", "'2020-01-02 10:00:00 PM', '%Y-%m-%d %r'"),
    "zone": ("'+00:00'", "'+02:00'", "'-05:30'"),
    "like": ("'a%'", "'%b%'", "'_'", "'A_c'", "'a\\_c'", "'%'", "''", "'e%'", "'%o w%'", "'ab'",
             "'a %'", "'1%'"),
    "regexp": ("'^a'", "'[0-9]+'", "'b|e'", "'^$'", "'(.)c$'", "'\\\\s'", "'[[:upper:]]'"),
    "delimiter": ("','", "'.'", "' '", "'b'", "'ab'"),
    "path": ("'$'", "'$.a'", "'$.b'", "'$[0]'", "'$[1]'", "'$.b[2].c'", "'$.a.b'", "'$.z'"),
    "member_path": ("'$.a'", "'$.b'", "'$.a.b'", "'$.z'"),
    "wildcard_path": ("'$.*'", "'$[*]'", "'$.b[*]'", "'$**.a'"),
    "address": ("'10.0.0.1'", "'127.1'", "'::1'", "'1.2.3.256'", "'abc'"),
    "comparison": ("=", "=", "<>", "<", "<=", ">", ">=", "<=>"),
    "not": ("", "", "NOT "),
}

CONDITIONALS = (
    "IF({p}, {v}, {v})", "IFNULL({v}, {v})", "COALESCE({v}, NULL, {v})", "NULLIF({v}, {v})",
    "CASE WHEN {p} THEN {v} WHEN {p} THEN {v} END",
    "CASE {i} WHEN {small} THEN {v} WHEN {i} THEN {v} ELSE {v} END",
    "CASE {s} WHEN {s} THEN {v} ELSE {v} END",
)

TEMPLATES = {
    Kind.INTEGER: (
        "({i} + {i})", "({i} - {i})", "({i} * {i})", "({x} DIV {x})", "({i} % {i})", "(- {i})",
        "({i} | {i})", "({i} & {i})", "({i} ^ {i})", "({i} << {count})", "({i} >> {count})",
        "(~ {i})", "BIT_COUNT({i})", "ABS({i})", "SIGN({n})", "FLOOR({x})", "CEIL({x})",
        "ROUND({i}, {digits})", "TRUNCATE({i}, {digits})", "GREATEST({i}, {i})", "LEAST({i}, {i})",
        "CAST({n} AS SIGNED)", "CAST({n} AS UNSIGNED)", "CAST({s} AS SIGNED)",
        "CAST({s} AS UNSIGNED)", "{p}", "{p}", "{p}", "{p}", "LENGTH({s})", "CHAR_LENGTH({s})",
        "LENGTH({b})", "ASCII({s})", "ORD({s})", "LOCATE({s}, {s})", "LOCATE({s}, {s}, {small})",
        "INSTR({s}, {s})", "STRCMP({s}, {s})", "FIND_IN_SET({s}, {s})", "FIELD({s}, {s}, {s})",
        "FIELD({i}, {i}, {i})", "(INTERVAL({x}, 0, 2, 9))", "CRC32({s})", "INET_ATON({address})",
        "REGEXP_INSTR({s}, {regexp})", "YEAR({t})", "MONTH({t})", "DAYOFMONTH({t})", "QUARTER({t})",
        "DAYOFWEEK({t})", "WEEKDAY({t})", "DAYOFYEAR({t})", "WEEK({t}, {week_mode})",
        "YEARWEEK({t}, {week_mode})", "WEEKOFYEAR({t})", "TO_DAYS({t})", "TO_SECONDS({t})",
        "HOUR({h})", "MINUTE({T})", "SECOND({h})", "MICROSECOND({T})", "DATEDIFF({t}, {t})",
        "TIMESTAMPDIFF({unit}, {t}, {t})", "EXTRACT({unit} FROM {T})",
        "EXTRACT({compound_unit} FROM {T})", "PERIOD_ADD(202001, {small})", "JSON_VALID({s})",
        "JSON_LENGTH({j})", "JSON_LENGTH({j}, {path})", "JSON_DEPTH({j})",
        "JSON_CONTAINS({j}, {j})", "JSON_CONTAINS_PATH({j}, 'one', {path}, {path})",
    ),
    Kind.DECIMAL: (
        "({d} + {x})", "({x} - {d})", "({d} * {x})", "({x} / {x})", "({d} % {x})", "(- {d})",
        "ABS({d})", "ROUND({d})", "ROUND({d}, {digits})", "TRUNCATE({d}, {digits})",
        "GREATEST({d}, {x})", "LEAST({x}, {d})", "COALESCE({i}, {d})", "CAST({n} AS DECIMAL(10,2))",
        "CAST({s} AS DECIMAL(30,6))", "({T} + 0)", "({H} + 0)", "UNIX_TIMESTAMP({T})",
        "TIME_TO_SEC({H})",
    ),
    Kind.DOUBLE: (
        "({f} + {n})", "({n} - {f})", "({f} * {n})", "({n} / {f})", "({f} % {n})", "(- {f})",
        "({l} + {n})", "(CONCAT({s}) * 1)", "ABS({f})", "FLOOR({f})", "CEIL({f})", "ROUND({f})",
        "ROUND({f}, {digits})", "TRUNCATE({f}, {digits})", "SQRT({n})", "POW({n}, {small})",
        "EXP({small})", "LN({n})", "LOG10({n})", "LOG({n}, {n})", "SIN({n})", "ATAN({n}, {n})",
        "RADIANS({n})", "GREATEST({f}, {n})", "COALESCE({x}, {f})", "CAST({n} AS DOUBLE)",
    ),
    Kind.TEXT: (
        "CONCAT({s}, {s})", "CONCAT({s}, {n})", "CONCAT({T}, {s}, {H})", "CONCAT_WS({s}, {s}, {i})",
        "LOWER({s})", "UPPER({s})", "LEFT({s}, {small})", "RIGHT({s}, {small})",
        "SUBSTRING({s}, {small})", "SUBSTRING({s}, {i}, {i})", "SUBSTRING({x}, 2, 3)",
        "SUBSTRING_INDEX({s}, {delimiter}, {small})", "TRIM({s})", "LTRIM({s})", "RTRIM({s})",
        "TRIM(LEADING {s} FROM {s})", "TRIM(BOTH {delimiter} FROM {s})", "LPAD({s}, {count}, {s})",
        "RPAD({x}, {count}, {s})", "REPEAT({s}, {small})", "SPACE({small})", "REVERSE({s})",
        "REPLACE({s}, {s}, {s})", "INSERT({s}, {small}, {small}, {s})", "ELT({i}, {s}, {s})",
        "MAKE_SET({i}, {s}, {s})", "QUOTE({s})", "SOUNDEX({s})", "HEX({s})", "HEX({b})", "HEX({i})",
        "BIN({i})", "CONV({i}, 10, 36)", "CONV({s}, 16, -10)", "FORMAT({n}, {count})", "MD5({s})",
        "SHA1({b})", "SHA2({s}, 256)", "TO_BASE64({s})", "INET_NTOA({i})", "GREATEST({s}, {s})",
        "COALESCE({x}, {s})", "IFNULL({T}, {s})", "CAST({n} AS CHAR)", "CAST({T} AS CHAR)",
        "CAST({s} AS CHAR(2))", "CONVERT({s} USING utf8mb4)", "REGEXP_SUBSTR({s}, {regexp})",
        "REGEXP_REPLACE({s}, {regexp}, '<\\\\0>')", "DATE_FORMAT({t}, {date_format})",
        "TIME_FORMAT({h}, {time_format})", "DAYNAME({t})", "MONTHNAME({t})",
        "FROM_UNIXTIME({i}, {date_format})", "DATE_ADD({t}, INTERVAL {small} {unit})",
        "JSON_UNQUOTE(JSON_EXTRACT({j}, {path}))", "JSON_VALUE({j}, {path})", "JSON_TYPE({j})",
        "JSON_QUOTE({s})",
    ),
    Kind.BINARY: (
        "CONCAT({b}, {b})", "CONCAT({b}, {i})", "CAST({s} AS BINARY)", "CAST({b} AS BINARY(3))",
        "UNHEX(HEX({s}))", "UNHEX({s})", "LEFT({b}, {small})", "REVERSE({b})", "UPPER({b})",
        "SUBSTRING({b}, {small}, {count})", "CHAR({i}, 65)", "FROM_BASE64(TO_BASE64({b}))",
        "AES_ENCRYPT({s}, {b})", "INET6_ATON({address})",
    ),
    Kind.DATETIME: (
        "({T} + INTERVAL {small} {unit})", "DATE_SUB({T}, INTERVAL {i} {unit})",
        "DATE_ADD({T}, INTERVAL {compound_amount} {compound_unit})", "DATE({t})", "TIMESTAMP({t})",
        "CAST({t} AS DATETIME)", "CAST({t} AS DATETIME(2))", "LAST_DAY({t})", "ADDTIME({T}, {h})",
        "FROM_UNIXTIME({x})", "FROM_DAYS(737790 + {small})", "MAKEDATE(2020, {i})",
        "STR_TO_DATE({formatted_date})", "CONVERT_TZ({t}, {zone}, {zone})", "GREATEST({T}, {T})",
        "LEAST({T}, {T})",
    ),
    Kind.TIME: (
        "TIME({T})", "TIME({h})", "CAST({h} AS TIME)", "SEC_TO_TIME({x})", "TIMEDIFF({H}, {H})",
        "TIMEDIFF({T}, {T})", "ADDTIME({H}, {h})", "SUBTIME({H}, {h})",
        "MAKETIME({small}, {count}, {x})", "({H} + INTERVAL {small} {clock_unit})",
        "GREATEST({H}, {H})",
    ),
    Kind.JSON: (
        "JSON_EXTRACT({j}, {path})", "JSON_EXTRACT({j}, {wildcard_path})", "JSON_KEYS({j})",
        "JSON_QUERY({j}, {path})", "JSON_ARRAY({x}, {s}, {p})", "JSON_OBJECT('a', {s}, 'b', {T})",
        "JSON_SET({j}, {path}, {x})", "JSON_INSERT({j}, {member_path}, {s})",
        "JSON_REPLACE({j}, {member_path}, JSON_ARRAY(1))", "JSON_REMOVE({j}, {path})",
        "JSON_ARRAY_APPEND({j}, {member_path}, {x})", "JSON_MERGE_PATCH({j}, {j})",
        "JSON_MERGE_PRESERVE({j}, {j})", "JSON_SEARCH({j}, 'all', {like})", "JSON_COMPACT({j})",
    ),
}

# Predicates whose operands need no conversion that can warn.
PREDICATES = (
    "({i} {comparison} {i})", "({i} {comparison} {i})", "({n} {comparison} {n})",
    "({s} {comparison} {s})", "({s} {comparison} {s})", "({b} {comparison} {b})",
    "({T} {comparison} {t})", "({H} {comparison} {h})", "({x} {not}BETWEEN {x} AND {x})",
    "({s} {not}BETWEEN {s} AND {s})", "({T} {not}BETWEEN {t} AND {t})",
    "({i} {not}IN ({i}, {i}, {i}))", "({i} {not}IN (1, 2, 3, 5, 8, 13, 21, 34, {small}, {x}))",
    "({s} {not}IN ({s}, {s}))", "({T} {not}IN ({t}, {t}))", "({s} {not}LIKE {like})",
    "({i} IS {not}NULL)", "({s} IS {not}NULL)", "(COALESCE({T}) IS {not}NULL)",
    "({n} IS {not}TRUE)",
    # Without COALESCE, MariaDB turns an outer join into an inner join because of a row comparison.
    "COALESCE(({i}, {s}) {comparison} ({i}, {s}))",
    "COALESCE(({i}, {i}) {not}IN (({i}, {i}), (1, 2)))",
)
CONVERTING_PREDICATES = (
    "({n} {comparison} {s})", "({s} {comparison} {n})", "({i} {not}IN ({s}, {s}))",
    "({i} {not}IN ({i}, {s}))", "({i} {not}LIKE {like})", "({T} {not}LIKE '2020%')",
    "({s} {not}LIKE {s})", "({s} {not}REGEXP {regexp})", "(BINARY {s} {comparison} {s})",
    "({s} IS {not}FALSE)", "(JSON_EXTRACT({j}, {member_path}) {comparison} {x})",
    "(JSON_EXTRACT({j}, {member_path}) = 'abc')",
)
CONNECTIVES = ("({p} AND {p})", "({p} AND {p})", "({p} OR {p})", "({p} XOR {p})", "(NOT {p})")
