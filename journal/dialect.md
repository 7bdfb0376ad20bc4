# PostgreSQL's value, or an error

**The problem.** `docs/sql.md` listed some twenty places where an expression gave another value than PostgreSQL's. No one reads such a list before each query, so each was a wrong answer.
The list was also incomplete, since it held only what we had happened to meet.

**How we looked.** A [grid](../crates/node/tests/queries/dialect/grid.rs) calls every function and operator on all combinations of some edge values, as constants and as columns, here and in PostgreSQL 15.
Each call must give the same text or an error, and must be an error wherever PostgreSQL rejects a value. A [list](../crates/node/tests/queries/dialect/cases.txt) holds what a grid cannot reach,
such as precedence and the resolution of names. Its answers are written down, so `cargo test` checks it without PostgreSQL, and the feature `postgres` checks the answers themselves.
[What they found](bugs-found.md#by-holding-every-function-to-postgresql) is in the list of bugs.

## Decisions

- **DataFusion's functions stay wherever the grid agrees with them.** That is most functions of text. The others became builtins, or have their arguments adjusted in
  [one place](../crates/sql/src/typing/functions.rs). A function that DataFusion's planner brings in unasked, such as the one behind `@>`, is refused.
- **Regular expressions.** Linking PostgreSQL's own engine would be exact, but it is C, and some patterns take it exponential time. We kept the `regex` library's automata,
  [translate](../crates/sql/src/scalar/regex/translate.rs) each pattern, and run a second automaton for the longest match. No automaton assigns groups by POSIX's rules, so reading the groups
  of an ambiguous pattern is an error. The library's own case folding had to go too: it matches `ς` with `Σ`, and PostgreSQL does not.
- **−0.** Kernels used to add 0 to every result, so that a computed key needed no further care. Now they keep the sign, and every double is made canonical where it becomes a key. That costs one more
  pass over a computed key. A group still shows 0, since PostgreSQL shows whichever row came first, and our answers must not depend on that.
- **`round(avg(x))`.** The interface makes `avg` a double, whose halves go to the even side, while PostgreSQL's `NUMERIC` takes them away from zero. Rounding all doubles away from zero would have been wrong for
  real doubles. Marking columns with Arrow's field metadata would have had to survive `CASE`, unions and constant folding. Instead [a pass before typing](../crates/sql/src/typing/rounding.rs)
  works out PostgreSQL's kind of number, only in the steps that round.
- **`REAL`.** A cast rounds to single precision and the value is held as a double. It is then the very number that PostgreSQL holds, but is written with more digits. Refusing the cast would have broken `a::real / b`.
- **`CHAR(n)` is refused.** Its padding is shown in some places and ignored in others, which would take a type of its own.
- **`*` under `USING`.** The first try was `k, * EXCLUDE (k)`, which DataFusion finds ambiguous. The columns of `FROM` are now [worked out from the syntax tree](../crates/sql/src/syntax/scope.rs),
  which also tells whether a name in a sort key is an input's.

## A wrong guess

We had documented that NULL equals NULL inside records as a difference. It is what PostgreSQL does too, for any record that is not written out as a row. What did differ was `IS NULL` on such a record.
