# clients/console-repeats-an-insert-for-its-chart

**Showed.** An independent check of clients ran `INSERT … VALUES (1), (2) RETURNING meter, (SELECT approx_median(kwh) FROM readings)` once in the console. The table gained six rows.

**Cause.** To draw a quantile's band, `neighbours` in the console's ranks.js sends the statement twice more with other fractions. It does not ask whether that is a write, and `as_of` does not bar an `INSERT`.

**Fix.** A statement whose answer has `rows_affected` gets no band.

**Test.** The case, and the console's suite.
