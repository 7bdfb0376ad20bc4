# safety/idle-connections-shut-out

**Showed.** 8,192 idle connections without a token stopped all saving at a gateway.

**Cause.** A port stopped accepting once its places were taken.

**Fix.** All three ports accept through a `Lobby`. When places or file descriptors run out, the address with the most connections that have shown no token or certificate loses its oldest.

**Test.** `lobby::tests::the_address_with_the_most_strangers_loses_its_oldest` in `tallyfold-net`.

**Cost.** A connection that has shown no token may be closed. For those that have, see safety/one-token-takes-all-connections.
