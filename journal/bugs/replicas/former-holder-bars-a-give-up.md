# replicas/former-holder-bars-a-give-up

**Showed.** A worker died within an epoch and was replaced, and the present holders lost the shard with its manifests. When it returned, its copies were not taken back, and nothing could be given up. An independent check of the core found it.

**Cause.** Its copies counted only if they had the digest of the whole epoch.

**Fix.** Quarantined and released copies that match the epoch's fingerprints count as survivors. The rest is given up, the manifest is made from those, and repair takes them back. Beyond `detailed_batches` there are no fingerprints, so such copies still bar a give-up until they are moved away.

**Test.** The case, and `a_quarantined_part_of_an_epoch_without_a_manifest_comes_back_once_the_rest_is_given_up`.
