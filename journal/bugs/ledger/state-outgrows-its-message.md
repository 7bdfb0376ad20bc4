# ledger/state-outgrows-its-message

**Found by** an independent check of the ledger. Its lines of code are those of release 0.6.

crash or hang · one fault · P43, P44, P46

**Showed.** 720 shards have 1,024 `cluster_by` values of 128 bytes each, and views take 60 MB. The checkpoint has 263 MiB. A voter that was down does not catch up, in 3 of 3 runs, and its tries depose up to nine leaders in 45 s. With 151 MiB it returned after eight elections. With 57 MiB it stays out over links of 40 Mbit/s.

**Cause.** crates/ledger/src/storage/replica/loans.rs:27 and consensus/transfer/pages.rs:25 put the whole state into one message, which has 256 MiB and 5 s at most. Nothing bounds the state's sum, and a shard may take 300 KB. By reading, the message is encoded on the thread for consensus, so the leader falls silent.

**Fix.** From version 13 on the head is one of a loan's files, so it goes in chunks to the receiver's disk and is decoded on a thread for the disk. Where the leader sends its records instead, the encoded head follows them in pages.
Chunks and pages are [timed by their silence](../../bulky-calls.md), and a lender is awaited while it makes its checkpoint. Until the upgrade is finalized the head is still one message. It costs the main job nothing, by reasoning.

**Test.** The case, and `transfers::a_large_state_crosses_a_slow_link_in_small_messages` in the ledger's suite `cluster`.
