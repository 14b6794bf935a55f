# A pin from before a rotation served its rows after its key was revoked

**Found by** the independent test of runbooks.

**Cause.** A query of a pin confirmed only the key of the current head.

**Fix.** It confirms the key of the pinned head too, as a query of a restore point does.

**Cost.** One call of the key service for each key lifetime in which such a pin is used.

**Test.** `pin_outlasts_revocation_after_rotation.py`.
