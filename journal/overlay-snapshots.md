# A common state of a base and its overlay

## Problem

The two namespaces have separate logs and owners. Snapshots that were taken independently [showed text that an edit had replaced](bugs/wrong-31-overlay-shows-text-before-edit.md).

## Design

Each session reports how long ago its snapshot was installed, and last confirmed. If neither was installed after the other's confirmation, both were current at one time. Otherwise the earlier one is opened again, through the usual routing,
which confirms or replaces it. The ages follow the session's other fields, where version 0.4.0 ignores them. A server without them is opened twice.

| Rejected | Why |
|---|---|
| The overlay first, then the base | It adds a round to each cold query, loses a row that moves to the overlay, and does nothing for a stale base |
| Confirming both versions in every query | Two more messages each, and no eventual query in an outage |
| A message that asks a session's server for its version | A replica would read storage, whereas routing lets it ask the owner |
| Making the base the later one after four rounds | Built first. It never fails, and is right for a merge. But a test that moved a row in both directions over slow links got no row. A query now fails after 32 rounds |
| Pausing the overlay's commits in every query | It lets any reader delay writes |

An owner's confirmation lasts to the end of its lease. With only the time of its last read of the map, a write in the half second before an outage would fail every eventual query during it.
For the same reason, the ages count at face value: a margin of 10% on each would fail them after about 10 s. Clock rates matter only if one snapshot is stale, and then by their difference times its age.

## If both keep committing

A message tells a time only to within its round trip. If each snapshot of both namespaces lasts less than that, no exchange can show that two overlapped, whatever history the servers keep.
So after each four failed rounds, the query asks the overlay's owner to start no commit for three rounds' time, at most 1.25 s. It then verifies the periods as before, so a lost or short pause costs only time.

Concurrent queries share a pause, and the next one starts only after an equally long time. Writes thus keep half of the time. Nothing pauses unless both namespaces commit within a round trip, four times in a row.

| Not built | Why |
|---|---|
| Letting the base's server compare the periods | It helps only if the coordinator's links are the slow ones |
| Reading the overlay's head from the store on the base's server | That server would also read the overlay's segments cold, and must keep its earlier heads |

## Cost

With the [same set-up](hidden-rows.md#cost) and both namespaces on one node, a cold overlay query took a median of 263 ms and at most 292, against 259 and 264 before.
