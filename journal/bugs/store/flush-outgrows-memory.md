# store/flush-outgrows-memory

**Showed.** Behind one batch of short texts, a flush of long ones that compress well took a node of 512 MiB to 2,400 MiB. It is also safety/flush-of-long-texts.

**Cause.** Texts were measured only if the first batch of the flush had long ones, so all the others made one block.

**Fix.** Every batch is weighed by its own columns and unpacked texts. A lone batch that outweighs all the blocks that may be coded at once stays the copy that it is.

**Test.** `memory::long_texts_behind_a_batch_with_short_ones_are_not_all_unpacked_at_once`, in the store's suite.

**Cost.** A flush reads each copy, and decodes its texts, once more.
