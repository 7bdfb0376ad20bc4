# ledger/slow-switch-is-repeated-for-ever

**Found by** an independent check of the ledger. Its lines of code are those of release 0.6.

crash or hang · several faults · P43, P44

**Showed.** A voter returns from beyond the log, and each sync of its ledger takes 0.6 s. It fetches the whole ledger, installs it, and begins again, three or four times in 110 s, in 2 of 2 runs. It never answers, which it does without a transfer.

**Cause.** crates/ledger/src/consensus/transfer/files.rs:142 and 150. The switch takes longer than the call's 5 s. The repeated `Switch` then finds an empty slot and gets "given up", so the leader never learns of the success. pages.rs:90 does the same. By reading, deleting a large old index counts towards the 5 s.

**Fix.** The receiver keeps a transfer's outcome for a repeated order or page. It answers each order within three seconds and goes on working, and the leader repeats an unanswered one for 20 s.
`Begin` still fetches although the receiver may be within the log, since Raft would take that answer for the leader's own newest entry.
What a transfer has left is now deleted a minute after its last order. A download that was given up used to stay, with any keys that were erased later. It costs the main job nothing, by reasoning.

**Test.** The case, and `transfers::a_slow_switch_is_made_once` and `the_files_of_a_transfer_that_was_given_up_are_deleted` in the ledger's suite `cluster`.
