# tests/first-hint-names-the-gateway

**Showed.** `keys/a-correction-gives-a-second-home` failed at a load of 300. One collector's first reply named the gateway, and all later ones its home. The other collectors of that home were sent there from the start.

**Cause.** A reply waits 50 ms for the address of a node that has not been named before, and then names the gateway. The case took that first hint for the home.

**Fix.** The case sends its first batches again two seconds later, which is as long as the call for an address may take, and compares with those hints. A second home fails it as before.
The changed case held 20 times in a row on that machine, and still fails on `bb7305f1`.
