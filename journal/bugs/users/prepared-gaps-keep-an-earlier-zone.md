# users/prepared-gaps-keep-an-earlier-zone

**Found by** a driver that prepares a statement by itself once it has run five times.

**Showed.** A statement that fills the gaps of dates or wall-clock times was prepared, and ran again after `SET TIME ZONE`. It had empty days outside the range, and lacked one within it. A plain view of dates gained a day for readers in other zones.

**Cause.** The range's ends were cast to `TIMESTAMPTZ`. A prepared statement or a view keeps the instant of such a constant, and the buckets read it by the session's present clock.

**Fix.** Gaps are [filled in the typed plan](../../filling-gaps.md), where the ends of a range of dates or wall-clock times never become instants. It costs nothing.

**Test.** The case, and `users/gaps-of-dates-are-doubled` for the view.
