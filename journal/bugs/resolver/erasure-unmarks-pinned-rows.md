# resolver/erasure-unmarks-pinned-rows

**Found by** an independent check of the resolver.

**Showed.** A query outlasted two steps of its table's retention, so its rows were pinned. An earlier `DELETE` was then erased, and the query gave 833,861 rows for 569,905 keys.

**Cause.** The sweep's search runs under the newest watermark, and so missed the expired batches that the pin still had. It took their rows for erased and dropped their marks, while the list still claimed to serve the pin's watermark. A scan without a pin could meet the same, if the watermark rose during a sweep.

**Fix.** A mark goes only if a search that could not have missed its row has not found it, or if its time lies below the list's watermark. If the search cannot tell, because the row has expired and a removal has touched its time, the list's watermark is raised first. That ends the older pins with an error, and a query that has sent no row begins again.

Keeping those marks was the other choice. It would leave the keys of erased rows on the disk, or hold the erasure back, for as long as a client keeps its cursor open.

**Cost.** A pinned query can be ended by the erasure of a removal from before it began. That of any later removal always has ended it.

**Test.** The case, `keyed::marks::an_erasure_that_may_have_taken_expired_rows_ends_their_pin` and `an_erasure_of_later_times_leaves_a_pin_its_marks`.
