# repair/manifest-never-crosses-a-slow-link

**Found by** an independent check of repair. Its lines of code are those of release 0.6.

crash or hang · several faults · P43, P44, P48

**Showed.** A worker gets an empty disk, and reaches its peers at 10 Mbit/s. It needs 2.3 MB of rows and one manifest of 4.2 MB, since an editor's batches have parts. After 60 s the link has carried 63 MB, the worker has no manifest, and the cluster is not `healthy`. That was so in 2 of 2 runs. Without such a manifest it catches up.

**Cause.** crates/ledger/src/sealing/messages.rs:123 fetches a manifest as one message within a fixed 5 s, and after 200 ms asks the next holder for all of it too. Both replies share the link, time out, and begin again. Only rows get longer timeouts.

**Fix.** It is open. This has been proposed: Fetch manifests in chunks that are kept, within the repair's rate, and ask another holder only when no bytes come.

**Test.** The case, which is expected to fail.
