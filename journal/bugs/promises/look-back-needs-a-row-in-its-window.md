# promises/look-back-needs-a-row-in-its-window

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · plain use · P20, D9

**Showed.** A district's only batch is retracted and erased. A look back at two other districts gets a 410 if one of them has no row within the query's times, in 2 runs of 2. A like refusal broke one of the last ten histories. `district <> 'north'` is refused even if north keeps rows.

**Cause.** crates/query/src/gateway/survivors.rs:40 seeks a survivor only within the query's times, though the gap forgets only values of which no row at all is left.

**Fix.** It is open. This has been proposed: Accept a survivor of any time from before the removal. A value that never had a row must stay refused, or refusals would name the erased one.

**Test.** The case, which is expected to fail.
