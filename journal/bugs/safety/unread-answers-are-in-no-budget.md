# safety/unread-answers-are-in-no-budget

**Showed.** Some thousands of connections that asked for an answer of 1 MB, for a listing or for a large catalog, and did not read it, took a gateway of 1 GiB past 1,280 MiB.

**Cause.** A response counted for nothing once its statement had ended, and any number of listings ran at once.

**Fix.** Every response to a read counts against an eighth of `memory_bytes` until it has been written, in one place for all routes. One that finds no room gets a 429, and the clients that have read nothing for 5 s are then disconnected. Responses of up to 32 KiB need no room. Listings take turns, and the catalog is written away from the sockets' threads.

**Test.** `postgres::limits::clients_that_do_not_read_share_one_budget_of_memory_and_give_way` in `end_to_end`.

**Cost.** A large answer or a listing may get a 429, and a client that pauses may be cut off while the budget is full.
