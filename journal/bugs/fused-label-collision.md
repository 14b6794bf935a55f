# A fusion returned another subquery's value under a shared label

- **Found by** the independent test of clients and exactness.
- **Symptom.** Two subqueries computed a `score`, and a row that only the second found had the first one's. A label also replaced a stored attribute.
- **Cause.** A fused row has the attributes of all subqueries, and the first definition of a name won.
- **Fix.** As in a single query, one name with two definitions is a 400. Equal definitions remain valid.
- **Not chosen.** Taking the value of the subquery that found the row is ambiguous if both did.
- **Test.** `a_fusion_refuses_one_name_for_two_values`.
- **Regression.** Two equal highlights were refused if only one stated its `rank_fragments_by`, as the independent test of clients found. The check now compares the effective operands.
