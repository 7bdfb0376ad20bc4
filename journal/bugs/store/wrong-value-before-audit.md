# store/wrong-value-before-audit

**Open.** Each replica now [hashes its segments](shipped-segment-unproven.md) once in a life, in the background, and has a wrong batch fetched again. That begins half a minute after a start.
Until it reaches the value, scans answer with it, and a rollup that has folded it in keeps it. To close the gap, every segment would have to be decoded and hashed before its first scan after each start, which was not tried.

**Showed.** A stored value was changed in a way that CRC-32C cannot see, as a fault of memory before the checksum would change it. The replica answered with it.

**Cause.** A scan reads some columns of some tiles, and a batch's digest covers all its values.

**Fix.** In part, as above. The value no longer spreads to other replicas.

**Test.** The case `store/wrong-value-before-audit`, which is expected to fail.

**Cost.** None.
