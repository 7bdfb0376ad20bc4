# replicas/forgotten-expiry-costs-later-batches

**Showed.** The ledger forgot a step of retention, and the loss was accepted. The partition stayed incomplete, and by the runbook all its batches had to be given up, also those that had never expired. An independent check of the core found it.

**Cause.** The expiry had deleted an epoch's manifest and some of its batches. What was left in `set-aside` neither had the epoch's digest nor let the rest be given up, and later epochs waited behind it.

**Fix.** Quarantined and released copies that match the epoch's fingerprints count as survivors. The rest is given up, the manifest is made from those, and repair takes them back. Beyond `detailed_batches` there are no fingerprints, so such copies still bar a give-up until they are moved away.

**Test.** The case, and `a_quarantined_part_of_an_epoch_without_a_manifest_comes_back_once_the_rest_is_given_up`.
