# `explain_query` omitted rounds of a large namespace

- **Found by** a review of the known issues that had no test.
- **Symptom.** For a namespace whose roots are in its segments, the plan lacked the round that reads them. It also lacked that of the deletion object.
- **Cause.** The executor and the head's loader read those before a plan starts, and only the plan's rounds were described.
- **Fix.** Both rounds are listed, and the vector directories of an `ANN` query are in the round of the roots, as in a real query.
- **What remains** is that the text has the ranges of all segments, and not which node reads them. A worker can also read a filter's ranges with the root, and then takes one round less than the text.
- **Test.** `explained_query_has_the_round_of_the_roots`. The line of the deletion object has none.
