# safety/greedy-statement-passes-the-memory

**Showed.** In `bench --greedy 200`, the statement of seed 2812068348 took a node of 512 MiB to 658, where P51 allows 640. Five later runs reached 452 to 589. Sent 60 times to one cluster, it reached 663 once, of which 609 were the node's own.

**Cause.** The statement groups by `array_to_string(string_to_array(word || '…', NULL), id::text)`, with a constant of 1,000 bytes. An expression of several columns is taken apart, so that each part is computed once for each value, and then repeated for each row.
Slices are sized by the stored and joined texts that they read, and by no computed one. So each scan held 10,000 long arrays, and copies of them on their way to a sandbox, in no budget.

**Wrong guesses.** The allocator's free pages: the peak was as high with none kept. The sum of 58 terms, the long `NOT IN` and each aggregate: it was as high without. [Sandboxes that wait](../queries/waiting-sandboxes-keep-their-memory.md): that was another bug.
A reading of 1,083 MiB was the harness's own error. A child shows its parent's memory until it has loaded its program, and the cases' watches now pass it over, as the benchmark's does.

**Fix.** A computed text or array is no part. It is computed within the whole, whose cost is bounded or which runs in a sandbox. The same 60 runs then reached 517 MiB, of which 137 were the node's own.

**Test.** The case, whose constant of 3,000 bytes passed the limit at the first try, and `a_computed_text_is_no_part` in `sql`.

**Cost.** In `lower(a) || b`, `lower` now runs for each combination of the two, and not for each `a`.

**Also seen.** At a load of 100 to 185 on 32 cores, a few known statements hold a batch up for more than the benchmark's 250 ms. No promise names that time.
