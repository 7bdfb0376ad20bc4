# Labels of expired rows stayed in the dictionary of series

**Showed.** A meter stopped reporting, and all its rows expired. Its id stayed in each replica's `delta-bases.2` until the table's next erasure, or for 30 days of a node's running. A restart began those days again.

**Cause.** A dictionary knew its age, and nothing of the times of its rows.

**Fix.** A page travels and is stored with the newest time of the batch that brought it. Until retention passes that time, the store has all of that page's labels too. Once it passes the earliest of them, the dictionary is emptied.
So a shard's series are spelled once in each period of retention, at about 4 B a meter. A batch that is too old to count travels whole, or a backlog of such would empty the dictionary again and again.

A time for each series would spare that spelling. It was not chosen: it costs a store for each row and 4 B of memory a meter, and a page, being named by its contents, cannot lose one series.

**Test.** `labels_leave_the_disk_with_their_last_row_though_nodes_restart`.
