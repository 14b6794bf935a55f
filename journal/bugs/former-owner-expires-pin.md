# An evicted owner answered 410 for a pin of its successor

**Found by** the independent record of histories, in 2 of a million calls. A node that cannot read the routing map keeps its last term, so that its own pins outlast an outage. It also took the absence of a pin as proof that none exists.

A missing pin is now a 410 only under a current lease, and otherwise a 503. `tests/faults/former_owner_expires_pin.py` is the test.
