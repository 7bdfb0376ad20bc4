# safety/patterns-ignore-timeout

**Showed.** Two queries over two rows each test 3,000 short patterns such as `s ~* '\w\w…'`, joined by `OR`. They time out after 8 s. Five
seconds later both still keep a core of the node busy.

**Cause.** Short patterns were taken to compile at once, however many they were and whatever classes they had, so they ran in the node,
where nothing stops a slice.

**Fix.** The cost of an expression counts the steps of compiling its regular expressions and `LIKE` patterns. Beyond about 60 ms it runs in
a sandbox, which is ended with its query.

**Test.** `cost::tests::many_patterns_take_too_long_to_compile` in `tallyfold-sql`.

**Cost.** Expressions with very many patterns run in a sandbox.
