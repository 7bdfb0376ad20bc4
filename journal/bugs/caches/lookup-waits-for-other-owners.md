# caches/lookup-waits-for-other-owners

**Showed.** An independent check of the caches killed all replicas of a partition while a dashboard asked for every meter. A query for one meter with a healthy owner waited out its timeout, though it was answered with the cache off.

**Cause.** The planner went by zone maps alone, so it took the dead partition for needed, and waited for the dashboard's partial.

**Fix.** The planner's statistics have the same [`Holders`](sliding-window-skips-the-old-owner.md) as a gathering.

**Test.** The case, and `lookups::no_shortcut_waits_for_the_owners_of_other_meters` in the node's `queries`.

**Cost.** A query that names keys looks their owners up once more.
