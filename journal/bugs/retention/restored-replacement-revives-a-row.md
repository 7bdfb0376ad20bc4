# retention/restored-replacement-revives-a-row

**Showed.** An independent check of [floors](../../floors.md) found it by reading. A batch lost a row by age, its table was restored, and only then the retention grew. A replacement brought the row back, and a view counted it twice.

**Cause.** [The guard](replacement-revives-an-expired-row.md) asked whether the replaced batch's times reach below its floor. A restore leaves expired rows out, so they no longer did.

**Fix.** Where rows expire one by one, no replacement may reach below the floor of the batch that it replaces, whatever that batch's times.

**Test.** The case, and `no_replacement_of_an_earlier_batch_reaches_below_its_floor` in the node's `queries`.
