# tools/restore-large-batch

**Showed.** A cluster refused a batch of its own backup as too large.

**Cause.** The batch was widened to the present columns, and sent under the limits for new batches.

**Fix.** Batches go to a route of their own without the columns that were added later. Its limits are multiples of what a new batch may unpack to, so
they hold any batch that a cluster with the same settings has taken.

**Test.** `backup::mishaps::a_batch_is_restored_whatever_it_has_grown_to`, end to end.

**Cost.** A restore's batches pass through gateways, and no longer straight to their homes. The routes under `/v1/restore` have changed.
