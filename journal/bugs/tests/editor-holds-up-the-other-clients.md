# The benchmark's editor holds up its other clients

**How it showed.** At the full scale, `corrected` had a peak of latency every 20 s, which began before the editor's batch had been sent. In a profile the workers took hardly any batch for 100 to 150 ms, and then a burst.

**Cause.** The benchmark picked the editor's 200,000 corrections under the lock of its schedule, which took 110 to 170 ms. Collectors and dashboards need that lock to make their requests. So none was sent meanwhile, while their time ran from when they were due. That is 0.7% of all requests, where a p99 allows 1%.

**Fix.** It picks a thousand at a time, and hands the lock on in between. The batch has as many rows of the same kind, is due at the same time, and is timed from then.

**Test.** `others_get_the_schedule_while_the_editor_picks_as_many_corrections`. The full scale has not run with it.
