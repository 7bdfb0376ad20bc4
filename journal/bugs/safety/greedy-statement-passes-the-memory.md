# safety/greedy-statement-passes-the-memory

**Open.** It was seen once. In five later runs on a busy machine that statement reached 452 to 589 MiB, so the margin is thin, and its cause is not known.
In four of them some statement held a batch up, for at most 1.1 s, or left the nodes at just over 0.8 cores. It was mostly "many keys", and not in every run.

**Showed.** `bench --greedy 200` failed for 2 of 259 statements on `baaefa48`, at a load of 100 to 185 on 32 cores.
The statement of seed 2812068348 took a node of 512 MiB to 658 MiB, where P51 allows 640. The known statement "many keys" held a batch up for 481 ms. No node died.

**Way out.** Under an outside limit, set `memory_bytes` to two thirds of it.

**Test.** It has no case. `tallyfold bench --greedy 1 --seed 2812068348` sends both statements.
