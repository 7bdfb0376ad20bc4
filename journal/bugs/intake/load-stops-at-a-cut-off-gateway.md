# intake/load-stops-at-a-cut-off-gateway

**Showed.** An independent check of the ways in cut off the first of three gateways, and `load` failed with its 503.

**Cause.** The tools went to the next gateway only after silence.

**Fix.** They go on after a 503 too, unless it is the timeout of a gateway that is ready, and ask first whichever served last. A statement that must not be repeated goes to a gateway that is ready.

**Test.** The case, and `load::a_gateway_that_cannot_serve_is_passed_over_and_an_overtaken_listing_is_repeated` in `end_to_end`.
