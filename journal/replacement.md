# Replacing a namespace

## Problem

A branch or a copy needed an empty destination. During "delete, branch again", readers got 404s for 330 ms.

## Options

Only the last one was built.

| Design | Why not |
|---|---|
| Aliases, which a swap points to another namespace | A further mutable object and a further round for each cold query. Versions would not rise across the swap |
| A deletion and a branch as two writes of one commit group | A group is no transaction: the second can be refused or stale alone |
| **The branch's or copy's own swap, without the check for rows** | Chosen. It shares `replace_contents` with the in-place [restore](restore-points.md) |

The replaced segments become garbage and a restore point, as in a deletion. The incarnation stays, so the name is never unlisted and pins survive. A segment that the old and the new contents share
is taken out of the garbage. The operation overlaps every other write, so writes that arrived later commit after it.

A repeat cannot be recognized by its refusal, as that of a plain branch is, and would undo later writes. So a retry without a key gets `unknown_outcome`.

## Checks

A third of the simulation's copies and branches replace their destination, also in cycles of shared segments. The recorded history replaces namespaces by their own earlier branches.
