# Constants in the log

**Showed.** The line for a slow or failed statement had its first 300 bytes and its error's text. So a `DELETE` of one customer could leave that customer's name in a file that no erasure reaches.

**Fix.** The line has the statement's words and signs, with `?` for each constant and without comments. What cannot be read as tokens, such as a text that the 300 bytes cut off, is one `?`.
An error's text is logged only if its code is about the cluster, such as `unavailable` or `timeout`. A panic in code that handles statements logs only its place, unless its message is a fixed text.

**Considered.** Blanking what stands in quotes within an error's text. Numbers stand there without quotes, and the libraries' messages follow no rule.

**Later.** A value in double quotes passed for a name. Such a statement fails, so a failed one is now logged without its quoted names, and only up to any backtick, square bracket, or sign outside ASCII. A list of typographic quotes had missed `´`, `‹` and `「`. A value without any quotes still passes for a name.

**Test.** `introspection::no_constant_of_a_statement_reaches_a_log`, at the level `debug`.
