# safety/one-token-takes-all-connections

**Open.** Found by an independent check of the fix for safety/idle-connections-shut-out. No fix has been tried yet.

**Showed.** A token that may read no table holds 8,192 idle connections. The gateway then closes each new one, also that of a batch or of the request to revoke the token.

**Cause.** A connection that has shown any token never gives way in the `Lobby`, and no token has a share.

**Test.** The case of this name.
