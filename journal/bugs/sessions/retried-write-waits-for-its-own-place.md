# sessions/retried-write-waits-for-its-own-place

**Found by** an independent check of the clients.

broken promise · plain use · D72, D10

**Showed.** A token with `--max-concurrent 1` got 53000 for 9 of 40 `UPDATE`s beside a producer, and always for a temporary table with `ON COMMIT`. Release 0.6 has it too.

**Cause.** A statement kept its token's place for as long as the session kept its rows. Its second try, and the `DROP` or `TRUNCATE` of its commit, then waited for another.

**Fix.** A statement frees its place when it ends. What a commit runs for a statement whose rows may still be unread takes none. It costs nothing.

**Test.** The case, which is a race, and `sessions/on-commit-waits-for-its-own-place`.
