# A live pin answered 410 during a short pause of its owner

**Found by** the independent test of histories.

**Cause.** Pin requests fell back to the slot's successor like any read. That node reported its own lack of the pin, or created a pin that the owner lacked.

**Fix.** Only the owner pins a snapshot or reports an expiry. Another node relays the request to the owner, and otherwise answers 503 unless it has the version. The
node that the client called repeats the request for 5 s.

**Cost.** After a failure of the owner, `pin_snapshot` and queries of a replaced version wait for the eviction.

**Tests.** `pin_outlasts_a_short_pause_of_its_owner`, `pin_expires_only_once_its_namespace_has_moved`. The first one at first passed without the fix,
because both of its requests fell back to the same node.

**Mixed releases.** The independent review of this fix noted that a successor of 0.2.0 still answers 410. A request that needs a pin now skips such a successor
(`successor_of_an_older_release_is_not_asked_for_a_pin`). A 0.2.0 node that the client calls behaves as before.
