# clients/limited-tokens-take-all-room-for-responses

**Found by.** An independent check of the clients.

**Showed.** Four tokens exported a table over slow links, and each response to an admin of over 32 KiB got a 429 (D94).

**Cause.** [The limit on their sum](../safety/two-tokens-take-all-shares.md) had left out the memory for responses.

**Fix.** That is rationed too.

**Test.** The case, and `limited_tokens_cannot_take_all_the_space` in `http/replies.rs`.

**Cost.** Limited tokens share three quarters of that memory.

An independent check measured the price: with 512 MiB of memory, while one limited token has 20 slow exports, another's read of a row of 5 MiB gets a 429.
