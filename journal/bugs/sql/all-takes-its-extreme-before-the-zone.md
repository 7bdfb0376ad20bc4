# sql/all-takes-its-extreme-before-the-zone

**Found by** an independent check of the clients.

**Showed.** In Zurich, 03:15 on the day that skips an hour was `> ALL` of the wall-clock times 02:30 and 03:00, though the first is read as 03:30.

**Cause.** The extreme of the subquery was taken in its own type and converted afterwards, and that conversion does not keep the order.

**Fix.** Both sides [take one type](../../typing-any-and-all.md) first, as those of an `IN` do. Each of the subquery's rows is then converted.

**Test.** The case.
