# Components of the engine

## Problem

51 of the engine's 80 files extended `impl Engine`, and 17 pairs of modules imported each other. Any function could
reach any state, so no file showed what it depended on.

## Options

| Option | Result |
|---|---|
| Move files only | The import graph looks cleaner, but method calls need no import, so the cycles remain |
| One shared context and free functions | Not built. Every function still reaches everything |
| One struct per module, with its dependencies as fields | Chosen |

A script assigned each method to the component of its directory, and derived each component's fields from the calls
that it makes. The 334 engine tests passed unchanged.

The planned order had to change in three places. `catalog` precedes `snapshot`, since an absent head is judged by its
markers. `build` precedes `commit`, since a commit merges the tail. `gc` precedes `lifecycle`, since a deletion removes
orphaned markers.

Four upward calls remained, all to the maintenance scheduler. They are now events for one observer trait. A channel
would not do: the scheduler chooses compaction inputs while the committer still holds the commit lock.

`Namespace` stores the commit queue, whose type depends on `commit`, as a type-erased `ComponentState`. A map from
name to queue in the committer would have needed its own eviction, and one more lock for all namespaces.
