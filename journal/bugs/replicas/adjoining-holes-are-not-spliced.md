# replicas/adjoining-holes-are-not-spliced

**Found by** following a lead about spliced logs.

**Showed.** Two logs each had 2,000 bytes of one copy zeroed, the one just after the other, and the third disk was empty. The batch was lost.

**Cause.** Two copies were cut only where they agree, and into four pieces at most.

**Fix.** They are also laid over each other, so that any number of zeroed holes are filled.

**Test.** The case, and `two_copies_mend_holes_that_adjoin_and_garbage_that_lies_apart`.
