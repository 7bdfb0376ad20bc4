# store/shipped-segment-unproven

**Showed.** One replica had a value that went wrong before it got its checksum. A rebuilt replica took its segment, and answered the wrong value although the third had the right one.

**Cause.** A shipped file counted on its checksums and its list of batches. Nothing hashed its rows.

**Fix.** Before a shipped file is installed, each of its batches is decoded and [proven](erasure-voids-digests.md) like a fetched copy. If one fails, the others are unpacked, and that one is fetched from another holder.

**Test.** `proofs::a_shipped_segment_does_not_bring_a_wrong_value_along`, in ingest's stories.

**Cost.** A repair decodes and hashes all that it receives. The scrubber still reads only checksums, so the replica on which the value went wrong goes on answering with it.
