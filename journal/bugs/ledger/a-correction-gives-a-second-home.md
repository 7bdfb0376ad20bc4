# ledger/a-correction-gives-a-second-home

**Showed.** On a tenth of the full scale, `bench --variant corrected` sent 21% of its batches to gateways, against 5% without corrections. Those travelled whole and had their keys looked up. After a cluster was doubled, the new partitions of a keyed table got no row. No answer was wrong.

**Cause.** A stream was a producer and the one value of `cluster_by` in its batch. A batch that corrects a reading from before a meter moved has two districts, so it began another stream, and a review moved streams one by one. A producer with two homes got no hint, and no key was handed over to it. An editor's rows were also counted as a load on its own home, though they go to every partition.

**Fix.** The sender asks for the stream of a batch's main value, also for a producer's first batch. A commit does not name that value, so from version 12 the ledger counts it for the producer's heaviest stream among its values, and only with the rows that its home or its largest part has. A producer's streams in one partition move together, and one with an eighth of the weight of the heaviest has no say in the hint. A producer whose last batch had no part with half of its rows is sent to a gateway.

Gateways then took 5% of the batches there.

**Test.** `homes/producer_tests.rs` in the ledger crate, `keys/homes.rs` among the ingest stories, and the case `keys/a-correction-gives-a-second-home.py`.
