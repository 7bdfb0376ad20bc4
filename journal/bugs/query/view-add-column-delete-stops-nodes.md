# query/view-add-column-delete-stops-nodes

The same cause: query/rows-planned-before-catching-up.

**Showed.** With a materialized view, `ADD COLUMN` and then a `DELETE` on the new column stopped every node. Without a view, a worker that was behind answered with a 500.

**Cause.** A scan read with its caller's schema, which could be older than a deletion that it had to apply. A panic in the upkeep of summaries stopped the node.

**Fix.** The store scans with the widest schema that it knows, and a stream is planned only once its shard has caught up. A panic in a rollup gives up that rollup, one in a dictionary that dictionary, and one while they are saved, restored or erased all the summaries of that shard, until a restart. A query that fails in a rollup reads the rows. On a gateway, a panic in a refresh empties that entry of the cache, and the upkeep of directories begins again.

**Test.** `script::rollups_in_step` and `summaries::a_panic_in_summaries_costs_no_node` in the node's `queries` suite.

**Cost.** None.
