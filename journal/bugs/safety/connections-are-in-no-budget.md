# safety/connections-are-in-no-budget

**Open.**

**Showed.** 9,000 connections that each send 63 KB of headers, and no end of them, make a node hold 740 MiB, whatever its `memory_bytes`. They need no token. A node of 512 MiB passes its limit so, and the default of 4 GiB does not.

**Cause.** The HTTP library buffers up to 64 KiB for each connection, and the number of connections does not follow the memory.

**Tried.** No fix has been built. Fewer places on a small node would turn the 429s of an honest flood into broken connections, and the library does not tell what it holds. The bytes would have to be counted at the socket.

**Test.** The case of this name.
