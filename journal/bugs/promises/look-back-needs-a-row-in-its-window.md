# promises/look-back-needs-a-row-in-its-window

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · plain use · P20, D9

**Showed.** A district's only batch is retracted and erased. A look back at two other districts gets a 410 if one of them has no row within the query's times, in 2 runs of 2. A like refusal broke one of the last ten histories. `district <> 'north'` is refused even if north keeps rows.

**Cause.** crates/query/src/gateway/survivors.rs:40 seeks a survivor only within the query's times, though the gap forgets only values of which no row at all is left.

**Fix.** A gap forgets a value only when no row at all has it, so a survivor of any time shows that its value is none of those. The gateway now has several searches for a gap, and any one clears it: by the columns that a `DELETE` tested, within the query's times, and over all times. The last comes last because it reads the named values' whole history, and may need more partitions. Only a query that was refused before pays for it, so the main job pays nothing (reasoned).

A value without any row stays refused, and must. The erased value looks just like it, so to answer the one and refuse the other would name the erased one. `district <> 'north'` stays refused too, since it asks for the values that are not listed.

**Test.** The case.
