# ledger/slow-switch-is-repeated-for-ever

**Found by** an independent check of the ledger. Its lines of code are those of release 0.6.

crash or hang · several faults · P43, P44

**Showed.** A voter returns from beyond the log, and each sync of its ledger takes 0.6 s. It fetches the whole ledger, installs it, and begins again, three or four times in 110 s, in 2 of 2 runs. It never answers, which it does without a transfer.

**Cause.** crates/ledger/src/consensus/transfer/files.rs:142 and 150. The switch takes longer than the call's 5 s. The repeated `Switch` then finds an empty slot and gets "given up", so the leader never learns of the success. pages.rs:90 does the same. By reading, deleting a large old index counts towards the 5 s.

**Fix.** It is open. This has been proposed: Give a repeated order or page the last transfer's outcome. Let `Begin` succeed if the receiver is already within the leader's log.

**Test.** The case, which is expected to fail.
