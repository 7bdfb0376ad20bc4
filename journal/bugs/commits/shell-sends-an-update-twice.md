# commits/shell-sends-an-update-twice

**Showed.** An independent check of commits lost the reply to `WITH … UPDATE`, and the shell sent it to a second gateway.

**Cause.** The shell took a statement that begins with `WITH` for a read unless it had `into` or `delete`.

**Fix.** Any verb that writes makes it a write.

**Test.** The case, and the unit test of `only_reads` in `shell/statements.rs`.
