# safety/slow-view-stops-erasure

**Showed.** One row on which a view's expression ran for hours stopped the erasure of every table.

**Cause.** One task advances all rollups and then erases, and a step had no deadline.

**Fix.** A step is cut off after 10 s, and ends its round, so erasures and checkpoints come next. That rollup rests for 30 s, and twice as long after each further overrun, up to about an hour. Steps are also sized by their time. Erasure needs no step of a rollup, and queries scan what it lacks.

**Test.** `costly::a_slow_view_holds_up_no_erasure` in the `end_to_end` suite.

**Cost.** On a starved machine a rollup may rest, and lag.
