# sql/rollup-of-a-wall-clock-twin

**Showed.** `GROUP BY ROLLUP (ts, ts::timestamp)` showed the second key in the subtotal that leaves it out, where PostgreSQL has NULL, and `GROUPING` was wrong. An independent check found 19 such statements
when it attacked [rollup-in-local-time](rollup-in-local-time.md). That fix had let six of them through, and the others were wrong before it.

**Cause.** Keys that differ only in being wall-clock times were told apart, and became one key when that mark was taken off.

**Fix.** They are compared without the mark, and so are refused as one key written twice.

**Test.** `script::meaning` in the node's `queries` suite. Its two statements were seen to be answered without the fix on a running node, and the test itself was not run without it.

**Cost.** Those forms are refused. The fix is the one that the check proposed, and nobody has attacked it since.
