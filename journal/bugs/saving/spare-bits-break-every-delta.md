# Every delta failed in a dictionary of 16,384 series

**Showed.** At the full scale copies took 21 MB/s where 5 is usual, and on a slice 5.2 to 5.4 B a reading where 1.4 is. Replicas panicked in decoding each delta, and were sent the copy whole. No answer was wrong, and no release had it.

**Cause.** To be packed anew less often, a large dictionary shared out the spare bits of its word among all its fields. But a field without bits is how a label says that it has no high half, so an integer was read back as a wide decimal.
It was never run on a cluster before it was merged, and the tests of the codec's deltas and of the intake passed with it.

**Fix.** The change was taken out, and its gain of at most 0.11 cores with it. To widen only the fields that have bits would probably do, and was not tried.

**Test.** `a_large_dictionary_whose_labels_grow_wider_still_gives_them_back`, which panics with that change.
