# sql/rollup-in-local-time

**Showed.** `GROUP BY ROLLUP (date_trunc('month', ts AT TIME ZONE 'Europe/Paris'), date_trunc('day', ts AT TIME ZONE 'Europe/Paris'))` was refused as having one key twice.
Seed 27013215 of `shapes.py` found it.

**Cause.** The fix of [rollup-of-a-constant](rollup-of-a-constant.md) takes a call with a NULL argument for NULL. The call that marks a wall-clock time has its type as a NULL, so any two such keys looked alike.

**Fix.** That call is passed over, as a cast already was. No other has such an argument.

**Test.** `script::meaning` in the node's `queries` suite, which fails without it.

**Cost.** None.

**Attack.** An independent check compared 62 statements with PostgreSQL. Fifteen that had been refused were right, and it found [rollup-of-a-wall-clock-twin](rollup-of-a-wall-clock-twin.md).
