# Scores rounded integers above 2^53

- **Found by** a review of the score expressions, and confirmed on a node.
- **Symptom.** `Attribute` returned nanosecond times that differed by under 256 in the order of their ids. `Dist` gave them the distance 0, and so omitted them.
  Datetimes were right, since no score passes through `f32`.
- **Cause.** Values and the origin became `f64` before any arithmetic.
- **Fix.** If a [row's value](precision-of-scores-depended-on-other-rows.md) or an origin reaches 2^53, the score is evaluated in double-double numbers. The rounded score selects the rows, and the unrounded one orders their ties.
- **Rejected.** `i128` cannot hold a weighted attribute, or its sum with BM25.
- **Cost.** Such a score takes several operations for each addition, and its column 2 more bytes for each value. Its time was not measured. Rows with one `$dist` may not be in the order of their ids.
- **Tests.** `scores_of_large_integers_are_exact`, `distances_from_a_large_origin_are_ordered_exactly`.
