# keys/erased-meter-keeps-its-expired-rows

**Showed.** An independent check of the core deleted a meter from a keyed table. One of its rows had expired, in a batch with younger rows. Once `system.erasures` said `done`, that row's customer was still in the rewritten segment of all three nodes, in 2 runs of 2. With `expiry = 'row'` and no key it is erased.

**Cause.** A keyed `DELETE` lists the keys that count (`remove_committed` in crates/node/src/writes/removal.rs:58), and the erasure keeps rows below the watermark (`note_copy` in crates/store/src/erasure/plan.rs). In either kind of table, a `DELETE` that matches only such rows erases nothing.

**Fix.** Open.

**Test.** The case.
