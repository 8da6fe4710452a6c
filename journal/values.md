# Representing SQL values

## Problem

Every row read, key built and expression evaluated handles values, so their representation sets the
floor of the SQL layer's cost. Keys and collation weights are also part of the stored format, and
must mean the same on every server that an account moves to.

## Decisions

| Question | Choice | Rejected, and why (by reasoning; not built) |
|---|---|---|
| Value | 16 trivially copyable bytes; strings point into a row or an arena | An owning variant allocates for each string of each row |
| `DECIMAL` | A 64-bit coefficient in the value; wider numbers in the arena, computed with Boost.Multiprecision | 128 bits cannot hold 65 digits |
| `ENUM`, `SET` | Ordinal and bit mask | Text would need a lookup to sort |
| Keys | One order-preserving encoding for indexes, sorting, grouping and hash joins; integers and decimals share it | A separate hash and comparator would be two more definitions of equality to keep consistent |
| Trailing spaces | A marker after each inner space tells whether the rest is below or above padding | Padding to the column's length makes keys long; trimming alone misorders `'a\t'` and `'a'` |
| Collations | Runs of weights generated from MariaDB's `WEIGHT_STRING()`: 220 KB of source for 11 collation tables and the case mappings | ICU's weights change with its version, which would corrupt indexes |
| Constants | Nothing is folded while binding; a computed constant is cached per execution | Folding would tie a cached plan to its literals |
| JSON | Our own small parser | MariaDB keeps each scalar's spelling and duplicate keys, which Boost.JSON does not |

## Fast paths

Best of five loops of 500,000 calls, g++ 12 `-O2`, one run before and one after on a shared machine.
The string has 40 ASCII characters.

| Operation | Before | After | Change |
|---|---|---|---|
| Key in `utf8mb4_general_ci` | 198 ns | 104 ns | Printable ASCII bypasses the weight scanner |
| Key in `utf8mb4_unicode_520_ci` | 230 ns | 109 ns | The same |
| `LIKE '%needle%'` over 1,000 bytes | 9,373 ns | 508 ns | Skip to the next possible first character |
| Assign a decimal to `DECIMAL(12,2)` | 59 ns | 8 ns | Range check in 128 bits |
| Assign `'123456'` to `BIGINT` | 229 ns | 19 ns | `from_chars` before the general parser |

A key for a decimal with a fraction still takes about 190 ns, against 11 to 16 ns for an integer,
because it goes through text. No measured workload indexes one.

## Interruption

`LIKE`, `LOCATE`, regular expressions and JSON containment can take quadratic time, and run on an
event loop that other accounts share. The first version relied on PCRE's match limit, which restarts
at each position of the subject and so bounds nothing. They now check for interruption as they work.
For PCRE that needs automatic callouts, which lower the largest pattern: 16,500 characters compile
in MariaDB and not here.
