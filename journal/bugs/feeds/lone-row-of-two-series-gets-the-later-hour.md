# feeds/lone-row-of-two-series-gets-the-later-hour

**Found by** an independent check of the fixes to `load`.

**Showed.** In an hourly file that was sorted by local time, a meter lacked its second 02:00. Its first was saved an hour late, against `--repeated-hour earlier`.

**Cause.** A lone time was placed as if the file were sorted by instant, although its rows fitted another order too.

**Fix.** A lone time is refused if the night also fits an order by local time and then series, or by series. The message asks for that line's offset.

The cost is that an hourly log of two meters with one such gap needs an offset. [That of an older case](load-stuck-after-a-settled-hour.md) has the same meters and times in the same order as this case's file, and means the other hour. To load both with the flag's hour was rejected, since one of them would be silently wrong.

**Test.** The case, and `a_lone_time_has_the_hour_of_its_neighbours_or_none`.
