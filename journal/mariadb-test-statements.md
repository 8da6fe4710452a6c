# MariaDB's test statements

## Fourth replay, at `c5aab4e`

Of 373,156 statements in 2,462 files, 898 differed in rows, 145 in stored values and 5 in counts. None crashed tenantdb.
The script excluded 23,163, and 47,993 depended on an earlier difference. A repetition at `e3e2407` completed 2,382
files, with the same stored differences and 4 in counts. The kinds are model-labelled.

| Kind of stored difference | Verdict |
|---|---|
| Follows a refused statement: `SET insert_id`, routines, other variables | No bug |
| Random values, metadata, `max_allowed_packet`, rows or ids in an unspecified order | No bug |
| NULL in an `AUTO_INCREMENT NULL` column | [Kept after an independent check](bugs/replayed_statements_still_differ.md) |
| A quotient in a table's definition under the session's scale (1) | Stays: a definition means the same in every session |
| Other gaps after explicit ids (3) | [Open](bugs/generated_ids_have_other_gaps.md) |
| Counts | [One fixed, four kept after an independent check](bugs/replace_counts_identical_row_twice.md) |

## Third replay, at `a4aede2`

Of 373,156 statements in 2,462 files, 900 differed in rows, 148 in stored values and 5 in counts. None crashed tenantdb.
Most stored differences follow a refused statement such as `SET insert_id`, or are random values, ids in an unspecified
order or with other gaps, metadata, or kinds that stay by the next table.
[A few extreme cases](bugs/replayed_writes_differ_in_extreme_cases.md) were open. Sorting the writes that only MariaDB
refuses found [one more bug](bugs/added_column_stores_forbidden_zero_date.md).

## Second replay, at `cef61a9`

Of 372,360 statements in 2,444 files (`main` and nine suites), 1,111 differed in rows, stored values or counts. None
crashed tenantdb. The count includes statements that the script excludes. 18 more files did not finish; where the cause
was seen, the connection to MariaDB had failed. The kinds are model-labelled, from at least the first four differences
of each file. The replay was not repeated after the fixes.

| Kind | Verdict |
|---|---|
| `GROUP_CONCAT` of a `BIT` column with `DISTINCT` or `ORDER BY` | [fixed](bugs/ordered_group_concat_of_bit_gives_bytes.md) |
| Digits and limits of `ADDTIME`; durations of over 10,000 years | [fixed](bugs/clamped_time_text_lacks_fraction.md) |
| `ESCAPE ''` on a `latin1` connection | [fixed](bugs/empty_escape_keeps_backslash.md), except in a table's definition |
| `CREATE DATABASE … CHARACTER SET DEFAULT` | [fixed](bugs/default_character_set_keeps_server_collation.md) |
| A `UUID` as a condition | [fixed](bugs/uuid_truth_reads_leading_digits.md) |
| A negative time cast to unsigned | [fixed](bugs/negative_time_wraps_in_unsigned_cast.md) |
| Scale of the variance of a `DOUBLE(M,D)` | [fixed](bugs/variance_of_double_follows_division_scale.md) |
| NULL as the locale of `DATE_FORMAT` | [fixed](bugs/date_format_with_null_locale_is_null.md) |
| `AUTO_INCREMENT NULL` (36) and five rarer forms | [fixed, or kept after an independent check](bugs/replayed_statements_still_differ.md) |
| An indexed `BIT` column compared with text (392) | Stays: MariaDB's answer depends on the index |
| Literals and quotients in a table's definition follow the session in MariaDB | Stays: a definition means the same in every session |
| The others | Kinds of the first replay, below, that were not fixed or are no bug |

The writes that only MariaDB refuses are mostly `INSERT DELAYED`, a target that a subquery reads, and limits of its
engines.

## Kinds of differences at `f901cce`

Of 306,893 statements replayed against MariaDB 10.11.19, 1,245 differed in rows, stored values or counts. The kinds are
model-labelled, and only those of the first table were reduced to reproducers. The counts precede the fixes.
Statements that only one server refuses, and differences in metadata, are not sorted.

### New bugs (153)

| Count | Kind | Verdict |
|---|---|---|
| 37 | An interval beyond 838 hours in `ADDTIME`, `SUBTIME`, `TIMESTAMP` | [fixed](bugs/addtime_clamps_long_interval.md) |
| 30 | Only hexadecimal or bit literals in `IF`, `CASE`, `COALESCE`, used as a number | [fixed](bugs/conditional_hex_literal_is_read_as_zero.md) |
| 16 | Text of a date's form read as a time | [fixed](bugs/date_text_is_read_as_minutes.md) |
| 11 | `LEAST`, `GREATEST` with an invalid time or a forbidden zero date | [fixed](bugs/least_returns_invalid_temporal_as_zero.md) |
| 9 | `MAX` of a condition in JSON | [fixed](bugs/json_of_max_condition_is_number.md) |
| 8 | One zero group in `INET6_NTOA` | [fixed](bugs/inet6_ntoa_keeps_single_zero_group.md) |
| 8 | JSON paths over repeated keys, or `[0]` after a wildcard | [fixed](bugs/json_value_picks_other_match.md) |
| 4 | `STR_TO_DATE` with days of a duration, or mismatched week specifiers | [fixed](bugs/str_to_date_drops_days_of_duration.md) |
| 4 | An undelimited date with trailing text | [fixed](bugs/compact_datetime_with_suffix_becomes_zero_date.md) |
| 4 | Overlapping delimiters in `SUBSTRING_INDEX` | [fixed](bugs/substring_index_counts_overlaps_from_left.md) |
| 4 | Explicit collation of a view's or derived table's column | derived_table_drops_explicit_collation |
| 3 | `LAST_INSERT_ID()` after an insert through a view | [fixed](bugs/insert_through_view_changes_last_insert_id.md) |
| 3 | An unmapped gbk character after an invalid byte | [fixed](bugs/invalid_byte_replaces_unmapped_gbk_character.md) |
| 2 | `JSON_ARRAY_INSERT` counted from the end | [fixed](bugs/json_array_insert_from_end_is_off_by_one.md) |
| 2 | A time's sign | [fixed](bugs/time_with_plus_sign_is_invalid.md) |
| 2 | A `TIMESTAMP` truncated to the epoch | [fixed](bugs/timestamp_copy_stores_invalid_epoch.md) |
| 1 | A truncated JSON aggregate | [fixed](bugs/truncated_json_aggregate_is_invalid_json.md) |
| 1 | A hexadecimal literal of over 8 bytes as a number | [fixed](bugs/long_hex_literal_wraps_in_integer_column.md) |
| 1 | `YEAR` compared with a date | [fixed](bugs/year_column_is_less_than_date_in_that_year.md) |
| 1 | One column twice in `ROLLUP` | [fixed](bugs/rollup_keeps_repeated_key.md) |
| 1 | `COALESCE` of a `UUID` and invalid text, stored | [fixed](bugs/create_table_select_stores_nil_uuid.md) |
| 1 | A binary `ENUM` member with a trailing space | [fixed](bugs/binary_enum_ignores_trailing_space.md) |

### Known (453)

| Count | Kind | Known as ("listed": in the documents' tables of differences) |
|---|---|---|
| 357 | An indexed `BIT` column compared with a string (bytes in MariaDB, a number here) | [fixed](bugs/indexed_bit_column_matches_other_row.md); listed |
| 19 | `CHAR(… USING …)` with invalid bytes | [fixed](bugs/binary_operand_becomes_question_mark.md) |
| 11 | `GROUP_CONCAT(DISTINCT bit)`; `YEAR` in an expression | listed |
| 9 | User variables assigned beside grouping or sorting | listed |
| 8 | `CREATE TABLE … SELECT` of a decimal beyond 65 digits | [fixed](bugs/create_table_select_exceeds_decimal_precision.md) |
| 8 | A prepared statement runs under a later `sql_mode` | [fixed](bugs/prepared_statement_ignores_current_sql_mode.md) |
| 7 | Malformed JSON; character set of JSON results | listed |
| 7 | Full-text groups, and a transaction's own rows | listed |
| 6 | `DATE_FORMAT` of a negative time | [fixed](bugs/date_format_wraps_duration.md) |
| 4 | Collation of a view's literal | [fixed](bugs/derived_literal_has_implicit_collation.md) |
| 4 | `LIKE` without a backslash escape | [fixed](bugs/like_ignores_no_backslash_escapes.md) |
| 4 | `UUID()` version; collation of literals in definitions; arguments beyond 32 bits | listed |
| 3 | Escapes in `JSON_SEARCH`; a missing path in `JSON_CONTAINS` | [fixed](bugs/json_search_misses_escaped_strings.md), [fixed](bugs/json_contains_missing_path_is_null.md) |
| 3 | Mixed types in a row `IN` list | listed |
| 3 | `FOUND_ROWS()` after `INSERT … SELECT`; `TRUNCATE` to infinity; a lower-case zone name | [fixed](bugs/found_rows_ignores_insert_select.md), [fixed](bugs/truncate_to_infinity_reads_stale_stack.md), [fixed](bugs/time_zone_names_are_case_sensitive.md) |

### Not fixed, except for `SHA2`: extreme input, or MariaDB's answer is doubtful (122)

| Count | Kind |
|---|---|
| 37 | Fraction of a clamped time, digits of a time result, absurdly large or malformed time text |
| 36 | A column declared `AUTO_INCREMENT NULL`: MariaDB stores NULL, tenantdb generates an id |
| 7 | NULL as the length of `SHA2` or the locale of `DATE_FORMAT`; `INET_ATON` with over four parts |
| 6 | Aggregates of no rows beside `HAVING` or a subquery; an outer aggregate in a subquery |
| 5 | `MIN`, `MAX` of an indexed `FLOAT`, where MariaDB rounds the bound |
| 5 | `JSON_COMPACT` inside another function (MariaDB does not compact it) |
| 5 | Single cases: `DATEDIFF` under `ALLOW_INVALID_DATES`, a negative time cast to unsigned, `VALUE()` in a view query, `'g *'` in a natural-language search, `DELETE IGNORE` over a self-referencing cascade that MariaDB abandons |
| 4 | A failed `DATE()` or cast: MariaDB shows NULL but compares it as zero; NULL here in both |
| 4 | `SQL_CALC_FOUND_ROWS` with `LIMIT 0` or a key list: MariaDB gave 1, tenantdb the true count |
| 4 | Scale of `STD`, `VARIANCE` and of a quotient by a date |
| 4 | Affected rows of `UPDATE IGNORE` with skipped rows, and of `REPLACE` with a long unique key |
| 4 | Coercibility of an assignment; a temporal parameter's length in `COALESCE` |
| 1 | `HAVING` over an `OR` on a grouped index: MariaDB lost the rows, tenantdb has the right ones |

### No bug: effects of the replay, or unspecified results (517)

| Count | Kind |
|---|---|
| 354 | Follows a refused or excluded statement: routines, `insert_id`, `default_week_format`, `default_regex_flags`, `old_passwords`, `WITH TIES`, a database's `COMMENT`, `ANALYZE` |
| 64 | Unspecified order: ties under `LIMIT`, `GROUP_CONCAT` and windows without a total order, a group's representative, ids by join order |
| 54 | Metadata, status counters and maintenance messages |
| 30 | `ROW_COUNT()` after the script's own queries or a refused statement |
| 11 | Random values, connection ids, `max_allowed_packet` |
| 4 | Gaps in generated ids (after a negative id, `IGNORE` or a changed increment) |
