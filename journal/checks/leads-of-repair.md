# The leads of repair, floors and the ledger

Independent checks of release 0.6 left these leads. Only those that might lose rows or answer wrongly are listed.

| lead | what was tried | outcome |
| --- | --- | --- |
| A copy that passes from a former holder to the holders during a search is listed as lost. | The window is one round trip, so it was staged in `copies_that_pass_from_a_former_holder_during_the_search_are_not_lost`, and not on processes. | Mended. The holders are asked last. |
| A retiring worker deletes its shards without asking the replicas. | On processes, a worker was killed or paused and then retired. Its three successors became whole and lost their disks, and it returned. | It deleted its copies in both runs. That is left: the operator had given the node up, `retire` had kept its promise, and a retired node can give nothing back. |
| Beyond 65,536 producers, every further one is unlisted. | On processes, 65,600 producers saved a batch each, and the retention shrank and grew. | No row was lost or counted twice. A listed replay got a 410. An unlisted one, and a new batch as old, got `may_repeat_expired`. Batches with a later row were saved whole. |
| An abandoned restore keeps other tables' watermarks from falling. | Only read. | It holds them up, and late rows are then refused with `may_repeat_expired`. None is dropped. |
| A replica that starts empty beside an unreadable log skips its checkpoints. | Only read. | The checkpoint that it keeps is of committed entries, so it is at worst an old disk. |
| A download that was given up keeps the fingerprints of erased keys. | Not tried. It takes a leader that dies amid a transfer, and a successor whose log suffices. | Open. |
| A view or a `CHECK` over a product of stored sums loses digits. | Not tried. It shares its cause with `promises/product-of-stored-sums-loses-digits`. | Open. |
