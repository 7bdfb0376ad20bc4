# review/named-offset-is-taken-for-a-zone

**Found by** an independent review of the changes.

**Showed.** Gas days by `"offset" => '06:00'` began at 08:00 in Zurich.

**Cause.** The arguments' names were dropped before typing, which guessed each one's role from its spelling, and `06:00` spells a zone.

**Fix.** A named argument keeps its name as a label, and only those without one are guessed. It costs nothing. A stored view with such an offset now has the buckets that its text asks for.

**Test.** The case, and the last lines of `answers::time`.
