# retention/view-makes-a-batch-too-large

**Showed.** An independent check of [the trial of new rows](../known/failing-view-stops-expiry.md) got a 413 for a batch of 20 MiB, under a view that makes long texts. No release had this.

**Cause.** The view's expressions were evaluated on the whole batch at once.

**Fix.** They are evaluated on 8,192 rows at a time.

**Test.** The case, and `statements::a_view_of_long_texts_makes_no_batch_too_large` in `queries`.
