# benchmarks/all-workers-restart

**Found by** a run of the full load with faults.

**Showed.** After all workers were killed and started, 5,002 queries failed, and the usual latency was back after 27 s.

**Cause.** There were three. A cached partial refused its queries with a 429 once sixteen had waited for three seconds, although they all shared one refresh. A dashboard left a wider partial as soon as that lacked one partition which the dashboard did not need, so each district made a partial of its own on workers that had just started. And a worker redid up to minutes of rollups and corrections.

**Fix.** A query behind another's slow refresh joins the gateway's waiting ones. A dashboard stays with the wider partial while it lacks any partition that the dashboard needs. Rollups are saved after 200,000 rows in place of a million, and the list of superseded rows after one block's work once its checkpoint is ten seconds old. A refresh is cut off only once no reply has come for its patience. **It is mended only in part.** [The journal](../../return-of-all-workers.md) has the figures, and what is left.

**Test.** The case, `sharing::dashboards_wait_for_a_slow_refresh_and_keep_no_other_out`, and the planner's `plans.txt`.
