# sql/sign-after-an-operator

**Showed.** `WHERE kwh>-1`, and the same with `>=`, `<>` or a `+`, was refused as an unknown operator.

**Cause.** The tokenizer takes all adjacent signs for one operator. In PostgreSQL such an operator does not end in `+` or `-`.

**Fix.** `syntax/tokens.rs` parts the operator from its signs. A comment straight after such an operator, as in `a>/**/1`, is still an
error.

**Test.** `dialect/cases.txt` in the `queries` suite of `tallyfold-node`, which PostgreSQL is held to as well.

**Cost.** None.
