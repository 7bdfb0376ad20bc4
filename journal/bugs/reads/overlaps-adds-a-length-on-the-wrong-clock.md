# reads/overlaps-adds-a-length-on-the-wrong-clock

**Found by** an independent check of what SQL clients get.

**Showed.** In Zurich, 24 hours from the date on which the clocks go back reached 23:10 of that day.

**Cause.** A length was added in its start's own type, so on the wall clock. PostgreSQL first converts all the times to one type.

**Fix.** That type is chosen first: an instant, unless there is a wall-clock time and no instant. It costs nothing.

**Test.** The case. `differ.py` generates such periods.
