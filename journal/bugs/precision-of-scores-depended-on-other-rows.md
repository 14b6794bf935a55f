# The precision of a score depended on other rows and operands

- **Found by** the independent test of [exact scores](scores-rounded-large-integers.md), which caused it.
- **Symptoms.** Pages of a `Max` repeated and skipped rows if one operand had an integer above 2^53. A merge that removed a deleted row with such an integer reordered one snapshot.
- **Cause.** One large integer in a dictionary selected 106 bits for all rows, and these order near ties such as `0.1 * stars + 0.2 * forks` differently from `f64`.
  Each operand of `Max` selected its candidates with its own precision.
- **Fix.** An `ExtendedScore` has a remainder only if it derives from a large integer. Any other one equals the `f64` result, so the choice of the type changes no score.
- **Rejected.** Dropping the remainder of results below 2^53 still lets a deleted row reorder large floats, and small integers with a large weight.
- **Limit.** A sum or product of integers below 2^53 is rounded, even if it exceeds 2^53.
- **Tests.** `pages_of_a_maximum_with_a_large_origin_have_one_order`, `deleted_large_integer_changes_no_score`.
