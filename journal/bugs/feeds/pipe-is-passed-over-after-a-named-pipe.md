# feeds/pipe-is-passed-over-after-a-named-pipe

**Found by** an independent check of the late fixes.

**Showed.** Four pipes set a price to 10, 20, 10 and 20. The third was sent with `--as`, as `load` advised, and the fourth was then passed over as a repeat.

**Cause.** A repeated pipe was compared only with later pipes without a name.

**Fix.** It is compared with the later batches of every load. Beyond 64 of those it needs `--as`. A change by SQL or by a producer is still not seen, as for any repeated file.

**Test.** The case.
