# An overlay query returned the text from before an edit

**Found by** the independent test of clients.

**Symptom.** A merge wrote an edit to the base, and then deleted it from the overlay. A strong query during that returned the old text: 3 of 34,062 without any fault.

**Cause.** The two snapshots were taken independently, so the base could be from before the merge and the overlay from after it. In the other order, a row that moved to the overlay was absent.
An eventual query did the same with a base that was up to 60 s old.

**Fix.** The query confirms that both snapshots [were current at one time](../overlay-snapshots.md), and opens a namespace again if it cannot.

**Cost.** One further message if a write has just committed, and up to two conditional head reads in a cold query, beside its other rounds.
An eventual query is a 503 if one namespace has changed since the other was last confirmed, and that one is unreachable.

**Limit.** If both namespaces commit during each of 32 round trips between their servers, the query is a 503. That takes a link that is slower than a commit.

**Test.** `cluster/overlay_snapshots.rs`.
