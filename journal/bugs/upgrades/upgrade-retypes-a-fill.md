# upgrades/upgrade-retypes-a-fill

**Found by** an independent check of the operator's tools.

**Showed.** A column that 0.6 had retyped with a rare form in its `USING` had other values after the upgrade. With other forms every query of the table failed, and every backup.

**Cause.** A fill is stored as text, and this release types some forms otherwise.

**Fix.** A fill with such a form is refused until `finalize`, and is marked from then on. One without the mark is respelt to what 0.6 took it to mean: `ANY` and `ALL` over a list, the named arguments of `time_bucket`, and a `NUMERIC` that is too small for a decimal.

To have `finalize` refuse such tables was weighed and left. A gateway would misread them before that, and the way out would be to copy the table.

**Not covered.** Two forms depend on types, so no spelling gives their old meaning. One is a list of eight or more rows in which a quoted constant does not fit its own field's type. The other is `OVERLAPS` with a length, across a change of the clocks. `upgrades/upgrade-retypes-a-fill-of-listed-rows` shows the first, as an expected failure.

**Test.** The case, and `an_older_fill_keeps_its_meaning`.
