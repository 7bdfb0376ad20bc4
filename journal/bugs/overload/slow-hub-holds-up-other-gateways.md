# overload/slow-hub-holds-up-other-gateways

**Found by** a run of the full load with faults.

**Showed.** For four seconds after a gateway thawed, the dashboards' median was over a second. With a gateway that only stuttered, the others' dashboards waited for 0.5 to 0.8 s every few seconds, for as long as that lasted.

**Cause.** The first gateway refreshes busy partials for all. The others asked it again two seconds after each failure, and their queries waited for over a second for its reply.

**Fix.** A first request is now a trial. It goes beside the gateway's own refresh, and only a hub that answers within a quarter of a second, and twice the time of that refresh, is waited for afterwards. Each subscription costs one more refresh. A hub that turns slow later still holds its subscribers up once.

**Test.** The case, and `sharing::a_slow_hub_holds_up_no_other_gateway`.
