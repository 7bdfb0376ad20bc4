# retention/load-blames-a-rival-at-a-floor

**Showed.** A table that expires by row was restored after its retention had grown. Each `load` of a new file with a late row and a young one said `another load has just saved rows`, and saved neither. `02dc40cf` saves the young one.

**Cause.** Since `2b4e1790` such a batch gets a 409, which `Load::save` takes for a rival's doing.

**Fix.** Open. The message now has the cluster's reason, but the young rows get in only once the old ones are taken out of the file.

**Test.** The case, which is expected to fail.
