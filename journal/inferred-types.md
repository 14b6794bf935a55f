# Types that the first write cannot determine

## Problem

JavaScript writes 1.0 as `1`, so an attribute became an `int` and a later 1.5 failed its batch. An attribute that had had only `[]` or null
was not in the schema, so a filter on it was a 400, depending on each tenant's data.

## Widening

| Option | Assessment |
|---|---|
| Infer `float` for every number | Rounds 64-bit hashes, and changes the schema that existing clients see |
| Change the type, and refuse filters with a 409 until a rebuild | One unremarkable write would take a namespace's filters down for minutes |
| Give the attribute a new id, and rewrite its rows in the same commit | Built first. The read path does not change, but the write took 3.5 s for 49,875 rows of 768 dimensions, blocked the namespace's commits meanwhile, and failed above 50,000 rows, which is the mean namespace |
| One key encoding for all numbers | Keys grow beyond 8 bytes, which the fast paths of scores and sums rely on |
| **Change the type, and convert when reading** | Chosen. It replaced the rewrite |

A segment's root records the type of its integer keys. A filter's keys are converted to that type: a listed key directly, and a bound by a binary search,
which needs only that the conversion is monotonic. Keys that order or group rows across segments, and returned values, are converted to the schema's type.
Compaction then rebuilds the segment like any other outdated one. Until then, vector search does not use an ordered copy on that attribute.

The first assessment, that sorting, grouping and ordered copies would each have to compare two encodings, overstated the work: ranks order the rows within a segment,
so only the few keys that leave it are converted.

The write must still prove that no live integer is rounded. It asks the index for values beyond 2^53 and reads only those rows. A flag in the root would save that round,
but a deleted row would then block the write until compaction.

The head records which integer types are inferred, so a declared `int` still refuses 1.5. Format version 1 has no such record, so its types count as declared.

Filters need no stored change: `Gte 1.5` on integers is bound as `Gt 1`.

## Attributes without a type

Treating every unknown name as null would make `delete_by_filter` with a misspelled `["pth", "NotEq", "x"]` delete every row.
The head therefore lists the names that were written, and only filters on those become constants.

## Epoch dates

A datetime accepts milliseconds only from 12 digits on, that is from March 1973. Seconds would otherwise be stored silently as January 1970.
