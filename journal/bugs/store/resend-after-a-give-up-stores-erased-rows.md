# store/resend-after-a-give-up-stores-erased-rows

**Found by** an independent check of the core. Release 0.6 has it too.

**Showed.** A batch had lost a row to an erasure, and was later given up. Its producer sent it again and got a 409. The erased row was then in three logs for 10 to 100 s, while `system.erasures` said `done`. No answer was wrong.

**Cause.** In a table that has had an erasure, an identity is looked up before its batch is copied. That finds nothing for a batch that was given up, so only the commit refuses it, and the copies stay until their attempt is fenced.

The same held for a batch that was retracted and then given up, which is a duplicate, and for the lost parts of a keyed batch.

**Fix.** In a table with both a loss and an erasure, the parts are described to the ledger's replica before any is copied. If a give-up bars them, the ordinary commit gives its verdict on attempts that no writer can have. They are the real parts, since the whole batch's zone map would refuse lost rows that no removal has touched. To fence the attempt at once was the other option, but the rows would still have been written.

A worker pays one more call to its gateway for each batch of such a table, and sends no parts ahead of a beat. Other tables pay nothing (reasoned). Until the upgrade is finalized a worker cannot ask, and copies first as before.

**Test.** The case, and `a_resend_puts_no_erased_row_on_a_disk` with its keyed twin in the node's `queries`.
