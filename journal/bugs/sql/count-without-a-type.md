# sql/count-without-a-type

**Showed.** `round(x, $1)`, `left(s, $1)`, `substr(s, $1)`, `lag(x, $1)` and the like were refused if the driver stated no type, and
described as `text` if it asked. `FETCH FIRST $1 ROWS ONLY` was a syntax error if it stated one.

**Cause.** DataFusion checks these calls before our typing has run, and takes a quoted constant for a text. The parser takes only a plain
constant in `FETCH`.

**Fix.** A quoted constant or a parameter in such a place is cast to `INT` in the syntax tree, and a `FETCH` of a cast or of brackets is
written as a `LIMIT`. The bound of a window's frame still cannot be a parameter, which is an error.

**Test.** `dialect/cases.txt` in the `queries` suite of `tallyfold-node`, which PostgreSQL is held to as well. Also
`postgres::drivers::a_parameter_keeps_the_type_that_its_driver_has_stated` in `end_to_end`.

**Cost.** None.

**Attack.** An independent check tried quoted counts, and `FETCH` with NULL, fractions and ties, and found no difference. It confirmed one
nearby: PostgreSQL gives all of `s` for `right(s, -2147483648)`, whose count it cannot negate, and we gave nothing. `right` is now our own, and agrees.

A further check of `right`, with NULLs, counts of each sign and width, and as a key of groups, got no wrong answer.
