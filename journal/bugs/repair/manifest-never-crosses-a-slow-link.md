# repair/manifest-never-crosses-a-slow-link

**Found by** an independent check of repair. Its lines of code are those of release 0.6.

crash or hang · several faults · P43, P44, P48

**Showed.** A worker gets an empty disk, and reaches its peers at 10 Mbit/s. It needs 2.3 MB of rows and one manifest of 4.2 MB, since an editor's batches have parts. After 60 s the link has carried 63 MB, the worker has no manifest, and the cluster is not `healthy`. That was so in 2 of 2 runs. Without such a manifest it catches up.

**Cause.** crates/ledger/src/sealing/messages.rs:123 fetches a manifest as one message within a fixed 5 s, and after 200 ms asks the next holder for all of it too. Both replies share the link, time out, and begin again. Only rows get longer timeouts.

**Fix.** Every call for a manifest is [bulky](../../bulky-calls.md): it is timed by its silence, and one over 2 MiB is pulled in pieces from one holder at a time. Once bytes have come, another holder is asked only after 2 s without any.
A worker fetches for 16 shards at once, where it used to for all. Manifests still do not count towards `repair_bytes_per_second`. Those of the main job are under 2 MiB, and travel as before.

**Test.** The case, `sealing::a_large_manifest_crosses_a_slow_link_once` in the ledger's suite `cluster`, and the two tests of bulky calls in the suite `calls`.
