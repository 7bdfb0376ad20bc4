# known/released-copies-bar-a-give-up

**Showed.** Beyond `detailed_batches`, an epoch lost its manifest, and only a replaced holder had some of its batches. Those never came back, and barred the give-up of the rest.

**Cause.** Without fingerprints, such copies were doubted like those under `set-aside`.

**Fix.** A store that is in use has followed the ledger, so its list counts. One under `set-aside` may have other batches at the same snapshots, in the same amounts, and the ledger has only those amounts and the digest of the whole epoch. No rule can tell a true part from that, so the refusal stays there, and says what to do.

**Copies without a list.** In one run of five, the test met [a power loss that took the list](../replicas/power-loss-takes-a-copys-entry.md), which is mended. [A worker that dies before it writes the list](../replicas/unlisted-copy-of-an-outlined-epoch.md) is open.

**Test.** `a_replaced_holder_gives_back_its_part_of_an_outlined_epoch`, which fails without the fix. The case tells the same story on processes, but held before the fix too.
