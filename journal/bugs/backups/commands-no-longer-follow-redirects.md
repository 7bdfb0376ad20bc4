# backups/commands-no-longer-follow-redirects

**Found by** an independent check of the changes to the commands.

**Showed.** Behind a proxy that answers with a 307 or 308, every command failed with "a malformed reply". A name without a password in the URL was not sent. Release 0.6 did both.

**Cause.** reqwest had done both, and the client had moved to hyper to time its transfers by their silence.

**Fix.** Requests pass through tower-http's `FollowRedirect`, which reqwest uses too. A token or a login goes only to the same origin. A redirect that would turn a POST into a GET is not followed, and the error gives its status and place. It costs a copy of each request's headers.

**Test.** The case, and the two tests of redirects in `transport::tests`.
