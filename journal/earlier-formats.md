# Ending the support for earlier nodes, and upgrading their data

## Problem

Twenty of 61 known issues named release 0.1 or 0.2. Some needed such a node to run beside a current one: it authenticates with the
map's secret, which a copy of the bucket also has, and it ignores branch indexes and write order. Others needed only its data, which
stayed forever in idle namespaces and in branches. Each earlier fix had narrowed a window and added a case.

## Refusing a running cluster, and opening a stopped one

Killed nodes stay in the map, so the map alone does not tell a running cluster from a stopped one.

| Option | Result |
|---|---|
| Probe the members' addresses | Needs the old authentication, or a guess from the error. New nodes reuse those addresses, and a partitioned cluster looks stopped |
| A flag by which the operator confirms the stop | One more step, and wrong if a node was overlooked |
| Request a takeover, and let a running member veto it | Chosen. Every release has it, and it uses only the store |

A node sends no request to the members of a map below version 3, and does not replace a predecessor with its name. The completed
takeover removes all members and raises the version, so a paused old node cannot return. The costs are about 6 s at the first start after a
kill, and a takeover request in the old map's format, which is the only old structure that is still written.

The first design let a refused node answer reads from the store. A listing can store a tombstone, though, and the old nodes could not
decode it. It now answers 503.

## Version 4 and segments

The upgrade compared a segment's version with the cluster's, so version 4 would have rewritten every queried namespace for no gain.
A cluster's version now maps to a segment version. A head's version never falls: a node that swaps a head which it does not own can have an
outdated map, and would drop the new records.

## An empty marker without a head

Releases 0.1 and 0.2 leave the same objects after a failed first write and after the loss of a head. Release 0.3 guessed by the marker's age
(48 hours) and by segment generations, with two more marker states, and could report a lost namespace as absent.

No rule gets both cases right. The marker now counts as provisional, so the name is an error until a `DELETE`. That costs a manual step for a first
write that failed in the old release's last day and was never repeated. The other choice loses data silently.

Treating the empty marker as confirmed would have saved one head read for each listed name until the sweep. But a failed creation on a
tombstone would then be listed.

## Moving markers

A listing reads its shards concurrently. If the sweep stored the new marker and deleted the old one at once, a listing could miss both. A task
therefore deletes the old ones after twice the listing's timeout. At first the sweep itself waited, once for each page of markers. On three real nodes,
that left 12 to 2,676 slots unswept for those 60 s.

## Turkish stop words in identifiers

`turkish_v1` takes `SİZ` for a word, and `SIZ` for the stop word `siz`. The operand of a query is respelled to correct that, but not within an
identifier, where the case decides the parts.

| Option | Result |
|---|---|
| Let the sweep change the schema to `turkish_v2` | Every text query of the attribute gets a 409 during the rebuild. A client that names `turkish_v1` would start another one each day |
| Respell the part, and insert underscores | Changes the token of the whole identifier, and so misses other rows |
| Scan the text for such operands | Chosen. Exact by construction, and slow only for those operands. A ranking adds the lowercase word |

A test compares both revisions on 216 texts, as rows and as operands, in all four kinds of query.

## Fixtures

Tests built old segments with up to 125,000 vectors of 768 dimensions, which are too large to store. Storing only their indexes, and generating the rows again, would
tie the fixtures to the output of `rand`. The frozen segments have up to 8,300 vectors of small integers, built with divided thresholds, and take 4 MB. A test reads their
rows back, and compares their answers with a linear scan or a current segment. Recall in old segments of production size is no longer tested.

After the removal of the writers, two segments with 2,200 and 3,072 vectors had the same bytes as before it.
