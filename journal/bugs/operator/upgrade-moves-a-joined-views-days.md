# operator/upgrade-moves-a-joined-views-days

**Open.** Such a view was stored without a zone, so it cannot be told from one that was made in UTC.

**Showed.** An independent check made a materialized view of days with a join in Tokyo, under the last release. After the upgrade the same session got the days of UTC.

**Cause.** [Every materialized view is now read in UTC](../users/joined-view-follows-the-readers-zone.md). A new one that depends on its session's zone is refused, but the last release took it.

**Way out.** Make the view anew with `AT TIME ZONE`.

**Test.** The script of this name in `tests/promises/upgrades/`.
