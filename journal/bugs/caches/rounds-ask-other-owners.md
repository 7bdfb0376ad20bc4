# caches/rounds-ask-other-owners

**Showed.** With a partition dead, an independent check of the caches got `sum` of a meter that lay elsewhere, but not its `median`.

**Cause.** Rounds were chosen by zone maps, and then asked every partition, since all rounds must ask the same ones.

**Fix.** Rounds are chosen by the [holders](sliding-window-skips-the-old-owner.md). They find those once, and all their gatherings share them.

**Test.** The case, and `lookups::no_shortcut_waits_for_the_owners_of_other_meters` in the node's `queries`.

**Cost.** None.
