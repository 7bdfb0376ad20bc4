# feeds/load-has-no-way-in-for-a-second-zone

**Found by** an independent check of `load`.

**Showed.** `EDT` in one column was refused beside `--zone America/Chicago`, and both steps that were advised stored wrong times.

**Cause.** Every name without a slash had to be an abbreviation of that zone.

**Fix.** Only the zone's own abbreviation in the wrong season is refused, and outside America `BST`, `CDT`, `CST` and `PST`, which several places use. The message names an offset first.

**Test.** The case, and `load::exports::a_times_own_zone_is_read_exactly_or_refused` in `end_to_end`.
