# feeds/probe-behind-a-body-ends-a-slow-load

**Found by** an independent check of the clients. No release had it.

broken promise · unusual use · D42

**Showed.** A file never loaded through a tunnel of 40 KB/s that has one queue for all its connections.

**Cause.** The tunnel took the body at once, so the request [was silent](../../transfers-are-timed-by-silence.md). The probe waited behind that body, and its 10 s never grew.

**Fix.** The probe's time doubles with the request's, also when the probe itself runs out. A node that stays frozen is therefore left later at each further try, up to 160 s, until a quick reply halves the time again.

**Test.** The case. It takes over a minute, so CI has no test of it.
