# safety/connections-are-in-no-budget

**Showed.** 9,000 connections that each send 63 KB of headers, and no end of them, made a node hold 740 MiB, whatever its `memory_bytes`. They need no token.
Unfinished greetings on the other ports took a node of 256 MiB past 320 MiB too: 860 handshakes of TLS or 3,053 startup messages on the PostgreSQL port, and 3,706 handshakes on the peers'.

**Cause.** Each connection may buffer up to 64 KiB, and their number did not follow the memory.

**Fix.** The HTTP port has a place for each 512 KiB of `memory_bytes`, and as many again for connections that have yet to show a token, up to the former limits. On the PostgreSQL port one client may be logging in for each MiB, and on the peers' 1,024 may be greeting. Beyond that they give way to each other as before.

**Test.** The case of this name, `postgres::limits::a_small_node_keeps_only_so_many_connections_that_never_finish_their_headers` in `end_to_end`, and `lobby::tests::strangers_may_be_held_to_fewer_places_than_are_free`. Each of the four floods now leaves a node of 256 MiB under 200 MiB.

**Cost.** None for clients at the default of 4 GiB. A node of 1 GiB keeps 2,048 HTTP connections, and one of 256 MiB keeps 512. A flood of more gets broken connections where it got 429s.
