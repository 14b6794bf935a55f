# Types that the first write cannot determine

## Problem

JavaScript writes 1.0 as `1`, so an attribute became an `int` and a later 1.5 failed its batch. An attribute that had had only `[]` or null
was not in the schema, so a filter on it was a 400, depending on each tenant's data.

## Widening

| Option | Assessment |
|---|---|
| Infer `float` for every number | Rounds 64-bit hashes, and changes the schema that existing clients see |
| Change the type, and rebuild in the background | Integer and float keys differ, so filters get a 409 meanwhile, or sorting, grouping and ordered copies must compare both encodings |
| **Give the attribute a new id, and rewrite its rows in the same commit** | Atomic, and the read path does not change. It has the cost of `patch_by_filter`, and its limit of 50,000 rows |

Only the last was built. With 768-dimension vectors and 80 ms storage latency, the widening write took 105 ms for 100 rows and 3.5 s for 49,875
(one run, development build). Above the limit the write fails with its cause; the second option would remove that limit.

The head records which integer types are inferred, so a declared `int` still refuses 1.5. Format version 1 has no such record, so its types count as declared.

Filters need no stored change: `Gte 1.5` on integers is bound as `Gt 1`.

## Attributes without a type

Treating every unknown name as null would make `delete_by_filter` with a misspelled `["pth", "NotEq", "x"]` delete every row.
The head therefore lists the names that were written, and only filters on those become constants.

## Epoch dates

A datetime accepts milliseconds only from 12 digits on, that is from March 1973. Seconds would otherwise be stored silently as January 1970.
