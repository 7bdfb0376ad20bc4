# clients/console-sends-a-write-twice

**Showed.** An independent check of the clients broke a connection as the answer to an `UPDATE` came. It counted twice, and the console said "Done".

**Cause.** Chromium sends any request again if a reused connection closes before the reply, and a page cannot forbid that.

**Fix.** The console gives each statement a `request_id`. A gateway remembers the last 4,096, and answers a repeat with `in_doubt`.

**Test.** The case, and "nothing is claimed that the gateway has not said" in the console's suite.

**Cost.** Only that gateway knows the id, so a balancer in front of the console must keep a browser at one. Sharing ids would take a ledger command for each statement.
