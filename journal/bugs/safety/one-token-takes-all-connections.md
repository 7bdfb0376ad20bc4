# safety/one-token-takes-all-connections

**Showed.** A token that may read no table held 8,192 idle connections. The gateway then closed each new one, also that of a batch or of the request to revoke the token.

**Cause.** A connection that had shown any token never gave way in the `Lobby`, and no token had a share.

**Fix.** A port keeps further places for connections that have yet to show a token, so it always accepts. When too many have shown one, the token with the most loses the connection that it used longest ago.

**Test.** `lobby::tests::the_client_with_the_most_connections_loses_the_one_that_it_used_longest_ago` in `tallyfold-net`.

**Cost.** On a full port, an old connection is closed where the new one used to be. A request on it has an unknown outcome, as with any broken connection.
