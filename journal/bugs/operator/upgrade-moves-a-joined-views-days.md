# operator/upgrade-moves-a-joined-views-days

**Showed.** An independent check made a materialized view of days with a join in Tokyo, under the last release. After the upgrade the same session got the days of UTC.

**Cause.** [Every materialized view is now read in UTC](../users/joined-view-follows-the-readers-zone.md). A new one that depends on its session's zone is refused, but the last release took it, and stored no zone.

**Fix.** The text of a new view begins with a comment that says it is meant in UTC. One without that is refused to a reader outside UTC, if that reader's zone would give it another plan. The error says how to make it anew.

**Considered.** No reading is right for both: a view from Tokyo and one from UTC are the same bytes. To follow the reader is wrong for the second, and UTC for the first. A flag in the catalog would have needed a new step, a new layout and a new backup format, while a text already passes through all three, and through older releases.

**Test.** The script of this name in `tests/promises/upgrades/`, and `names::an_older_materialized_view_is_refused_where_its_unknown_zone_matters` in `sql`.

**Cost.** Such a view must be made anew before a session outside UTC can read it. One in UTC gets the days of UTC, as it did before the upgrade.
