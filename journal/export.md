# Exporting one snapshot

## Problem

`coldtier export` read pages of 2,000 rows, each a strong query of its own. With a writer that set the
first and the last of 200,000 rows to one revision, the file had two different revisions. The command
warned and exited with 0, so a backup script kept a file that was never the state of the namespace.

## Options

| Option | Why not |
|---|---|
| Restart whenever `snapshot_version` changes | Never finishes under continuous writes. |
| Export a temporary copy | Needs write permission, doubles the stored bytes, leaks a namespace if the client dies, and is limited to what the store copies in one write. |
| One streamed response from one head | Forwarding buffers responses, a dropped connection loses everything, and the objects are still collected 120 s after a compaction. |
| Repair the pages from a log of changes | There is no such log: compaction erases which rows changed. |
| A pin stored in the head | Survives a failover, but a reader would commit, an earlier head needs an object of its own, and version 0.1.0 would ignore it. |
| **A pin in the owner's memory** | Chosen. |

## Design

A pin is a reference to a head. Segments are immutable, so the head is the whole snapshot. Only the owner
collects garbage, and the two snapshot routes always go to the owner, never to a replica. That is why they
are routes and not a field of `consistency`: routing does not parse bodies.

When a pinned object is due for collection, the collection's swap restarts its grace period. So a pin needs
no timer, only the pinned objects are retained, and the head's garbage list does not grow with the length of the export.

A lost pin is a 410, never another snapshot. If nothing was written since the pin, the current head has the same
`snapshot_version` and replaces it, so only a namespace that both moves and changes restarts its export.
