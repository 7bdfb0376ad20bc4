# sql/quoted-constant-in-a-choice

**Showed.** `nullif('01', n)` gave the text `01`, and not the number 1. `coalesce(day, '9999-12-31')` was refused in a list of columns.

**Cause.** `nullif` kept the type of its first argument, though a quoted constant has none. For `coalesce`, DataFusion asked its own rules for a type before ours had their turn.

**Fix.** The constant takes the type that it meets. Until typing, `coalesce` is a function of ours that takes any arguments.

**Test.** `script::meaning` in the node's `queries` suite.

**Cost.** None.
