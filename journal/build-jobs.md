# Build jobs and segment descriptors

## Problem

A large namespace needs its merges and bulk upserts to run on other nodes. Every build took the owner's `Namespace`,
read the upload generation from its cached head, and returned an opened segment.

## Design

A `BuildJob` has inputs, a schema, encoding options and an output name with its generation. A `BuildRunner` returns a
`SegmentDescriptor` and the ordinal of each input row. `LocalBuildRunner` has no access to heads or leases, and only the
owner commits. A descriptor is the head's stored segment record plus the namespace that stores the object, so the
stored format is unchanged.

## Options

| Question | Chosen | Rejected, without measurement |
|---|---|---|
| What a descriptor holds | The encoded root and deletions. Each merge encodes and opens the roots of its inputs once, as each swap and each head read already do | The opened segment, which saves that, but leaves the serialized form without a user |
| The input of a bulk upsert | Bound documents, so that the runner does the encoding | A staged `SegmentBuilder`, which may refer to the owner's scratch files |
| Small upserts and patches | They call the local runner directly | A job for every write, which would make each save wait for a thread twice |
| When the output is named | Before the job. A sweep's fence during the build makes the result stale | After the build, which a remote runner cannot do without the head |

A bulk upsert now waits for a thread twice: to bind, and to build.

[Remote jobs](remote-builds.md) send segment descriptors or a write's body, so documents need no wire form.
