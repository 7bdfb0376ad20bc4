# ledger/forgotten-leap-outranks-a-loss

**Showed.** In the simulation, seeds 7000047 and 7000057, four of six voters went back to their old disks a second time, under clocks that had been put back meanwhile, and the loss was accepted while the other two were away. Those returned and led in turn for good. The four would not follow them, and nothing was served. No answer was wrong.

**Cause.** Voters that go on without some replica leap to a term that is made of the wall clock's seconds. They had forgotten an earlier leap, which the absent voters still held, and their clocks now gave a lower one. One loss is enough, if it forgets a restart under fast clocks.

**Fix.** Above the seconds, a leap now has the number of losses that any witness has seen accepted, and one more if the voters lack what a witness saw. So going on without forgotten entries outranks every term of the forgotten log. If an operator ends a wait in which no witness has answered, the clocks still decide.

**Test.** `an_accepted_loss_outranks_a_forgotten_leap_under_fast_clocks`, in the ledger's suite `cluster`.

**Cost.** After an accepted loss, a term takes 9 bytes instead of 8.
