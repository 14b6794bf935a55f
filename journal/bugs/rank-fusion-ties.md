# Rank fusion ordered ties by rounding error

- **Found by** the independent test of clients and exact answers.
- **Symptom.** With three subqueries, row 1 with the ranks 2, 1 and 7 preceded row 0 with the ranks 1, 7 and 2. Equal scores are promised in ascending order of id. 0.2.0 has the same bug.
- **Cause.** `fuse_pages` added each row's terms in the order of the subqueries, so the two sums differed in their last bit.
- **Fix** (`query/fusion/mod.rs`). It adds the terms in descending order, so a score does not depend on the order of the subqueries. Scores of one or two subqueries keep their bits. The cost, one sort of the hits, was not measured.
- **Limit.** Scores are `f64`. Sums of different terms that are equal only as fractions, such as 1/66 + 1/99 and 1/72 + 1/88, may still differ in the last bit.
- **Test.** `rows_with_the_same_ranks_have_equal_scores` fails without the fix.
