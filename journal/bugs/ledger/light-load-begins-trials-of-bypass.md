# ledger/light-load-begins-trials-of-bypass

**Showed.** With twelve gateways under a fixed load, the ledger left its beat every few seconds. Two runs moved 245 and 280 KB/s, and eight seconds without that 218.

**Cause.** A gateway tries bypass if nearly all requests of five ticks came soon after an answer. With two requests a tick that happens by chance, and every other gateway joins in.

**Fix.** Once a trial has failed on a long beat, the next takes twenty more prompt requests.

**Test.** `a_light_load_that_comes_by_chance_is_seldom_taken_for_clients_that_wait` in the ledger crate.

**Cost.** After a failed trial, one client that waits for each answer keeps to the beat for about two seconds, and not half of one.
