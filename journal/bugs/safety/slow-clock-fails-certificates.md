# safety/slow-clock-fails-certificates

**Showed.** In a secure cluster, a node whose clock was 800 days behind refused all its peers, and served nothing until the clock was right (P44, P47). In January, little over a year was enough. Nothing was lost, and no answer was wrong.
An independent check noticed it while it taught the history check, whose clocks go back by 400 days, to run on a secure cluster.

**Cause.** Certificates were valid from the start of the year before they were made.

**Fix.** They are valid from 1970.

**Test.** `security::certs::tests::a_certificate_holds_however_far_a_clock_is_behind` in `tallyfold`, and the case of this name.

**Cost.** None. Certificates that were made earlier keep their dates until `tallyfold certs` renews them. A clock that is past a certificate's end still refuses it, as it must.

**Attack.** An independent check ran a node 56 years behind and one 9 years ahead, and both served. One 12 years ahead answered 503 while the others went on. But certificates that were *made* while the clock said 1970 ended in 1980, so that a cluster would stop once its clocks were put right.
Their years now count from 2027 at the earliest (`a_certificate_that_is_made_by_a_slow_clock_outlasts_its_correction`). A renewal keeps `ca.pem` with its dates, which nodes do not look at, but other clients may.
Another independent check read that change, and did not break it.
