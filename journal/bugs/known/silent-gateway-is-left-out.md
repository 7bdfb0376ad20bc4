# known/silent-gateway-is-left-out

**Showed.** An independent reading of the promises found that `system.sessions` and its siblings lack the rows of a gateway that takes two seconds, and do not say so.

**Cause.** Failed calls were dropped without a count.

**Fix.** The answer has the caveat `without_some_gateways`, which is a warning over PostgreSQL's protocol. An error would take these tables away when they are needed most.

**Test.** The case, and `statements::a_list_of_statements_says_if_it_lacks_a_gateway` in `queries`.

**Cost.** None.
