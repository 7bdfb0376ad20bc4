# ledger/insert-overtaken-by-a-seal

**Showed.** It was noted by reading, and then shown with a gateway that was cut off while it committed a transaction. Another client meanwhile saved a batch under the identity of the transaction's, and that batch was sealed.
Both then counted, under one identity. The other client must use the gateway's own producer name, which a listing shows. The transaction itself was never saved twice.

**Cause.** The gateway looked among the sealed batches before it committed, and the ledger among the open ones. Nothing covered a batch that was saved and sealed in between, as `checked` does for a single batch.

**Fix.** The identities are looked up after the change's `basis` has been taken. If any later batch has been sealed, the ledger has them looked up again. A batch whose identity is taken is staged anew under another.

**Test.** `sealing::a_transaction_that_a_seal_overtakes_takes_no_identity_twice`, in the ledger's suite `cluster`. There is no case, since the gateway must be stopped between two steps of its commit.

**Cost.** One more look-up in the index for each staged batch.
