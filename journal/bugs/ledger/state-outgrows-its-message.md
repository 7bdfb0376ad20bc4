# ledger/state-outgrows-its-message

**Found by** an independent check of the ledger. Its lines of code are those of release 0.6.

crash or hang · one fault · P43, P44, P46

**Showed.** 720 shards have 1,024 `cluster_by` values of 128 bytes each, and views take 60 MB. The checkpoint has 263 MiB. A voter that was down does not catch up, in 3 of 3 runs, and its tries depose up to nine leaders in 45 s. With 151 MiB it returned after eight elections. With 57 MiB it stays out over links of 40 Mbit/s.

**Cause.** crates/ledger/src/storage/replica/loans.rs:27 and consensus/transfer/pages.rs:25 put the whole state into one message, which has 256 MiB and 5 s at most. Nothing bounds the state's sum, and a shard may take 300 KB. By reading, the message is encoded on the thread for consensus, so the leader falls silent.

**Fix.** It is open. This has been proposed: Send the checkpoint in chunks, like the other files, and encode and decode it on a thread for the disk.

**Test.** The case, which is expected to fail.
