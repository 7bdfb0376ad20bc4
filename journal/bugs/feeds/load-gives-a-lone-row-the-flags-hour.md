# feeds/load-gives-a-lone-row-the-flags-hour

**Found by** an independent check of the feeds.

**Showed.** A meter had missed autumn's first 02:00. With `--repeated-hour earlier` its second was saved an hour early, although another meter's two stood above it.

**Cause.** The count gave a series' first row with a time the flag's hour. It never asked whether a second would come.

**Fix.** A file is read ahead in any case. If it has both hours, a time that comes once in a series whose clock never turns back is not counted. All the places at which the file could turn to the other hour, with every row in order, are worked out. If they agree on the row it gets that hour, and otherwise the load stops and asks for its offset.

To refuse every such row would be shorter, but [a growing log](load-stuck-after-a-settled-hour.md) with one gap must load, unless [it fits another order too](lone-row-of-two-series-gets-the-later-hour.md). So the fix made the source longer.
The cost is that a file which is sorted by meter or by local time, and has such a gap, needs an offset on that row.

**Test.** The case, `a_lone_time_has_the_hour_of_its_neighbours_or_none`, and `load::exports::a_night_with_gaps_is_refused_until_the_flags_settle_it` in `end_to_end`.
