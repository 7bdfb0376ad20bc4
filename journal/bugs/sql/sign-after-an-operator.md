# sql/sign-after-an-operator

**Showed.** `WHERE kwh>-1`, and the same with `>=`, `<>` or a `+`, was refused as an unknown operator.

**Cause.** The tokenizer takes all adjacent signs for one operator. In PostgreSQL such an operator does not end in `+` or `-`.

**Fix.** `syntax/tokens.rs` parts the operator from its signs. A comment straight after such an operator, as in `a>/**/1`, is still an
error.

**Test.** `dialect/cases.txt` in the `queries` suite of `tallyfold-node`, which PostgreSQL is held to as well.

**Cost.** None.

**Attack.** An independent check put 14 runs of signs and comments after 18 operators, and tried `->`, `->>`, `<->`, signs in texts and names,
places of errors and views from before the fix. No value differed from PostgreSQL's. `n!=-+2` and `n^-+2`, which it refuses, are read as if spaced.
