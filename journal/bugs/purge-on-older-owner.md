# A purge during an upgrade reported an absent namespace

**Found by** the second independent test of the operator's tools.

**Symptom.** While a 0.1.0 node owned the namespace, a purge got the 404 of a name with nothing to erase.

**Cause.** That release lacks the route, and the forwarder relayed its answer.

**Fix.** A forwarder knows every route that it forwards, so it turns an owner's "no route" into a 503.

**Test.** `purge_on_an_owner_without_that_route_can_be_repeated`.
