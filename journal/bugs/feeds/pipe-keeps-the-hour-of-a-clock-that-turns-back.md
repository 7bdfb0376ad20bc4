# feeds/pipe-keeps-the-hour-of-a-clock-that-turns-back

**Found by** an independent check of the changes to the commands.

**Showed.** In a pipe, a meter whose only repeated times were 02:30 and then 02:00 had that 02:00 saved an hour early.

**Cause.** The count takes a series' first step back for its direction, and keeps the flag's hour. The checks for lone times took the same step for a turn, and so called the hour sure.

**Fix.** Both checks now ask one type, `Clocks`, for which a step back is a turn only after a step forwards. A series that begins with a step back stays lone, and is refused unless the order by instant places it. The exception is a night that runs against the flag as a whole, such as one hour's rows with the newest first. The times beside the repeated ones count for that too, since a pipe's only meter showed the same bug. The cost is that a late row at the start of a series' repeated hour needs an offset.

**Test.** The case, `feeds/pipe-of-one-meter-keeps-the-hour`, and `a_lone_time_has_the_hour_of_its_neighbours_or_none`.
