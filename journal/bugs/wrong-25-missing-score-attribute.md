# wrong-25: `Decay` ranked rows without the attribute first

- **Found by** the independent test of keyword and filter results.
- **Symptom.** `Decay` of a `Sum`, a `Max` or BM25 gave such a row the maximum, 1.
- **Cause.** Those operators turned a missing value into 0. The tests' reference did the same.
- **Fix.** `Decay` and `Dist` treat their operand as missing if the row has none of its attributes. A row that has some of them keeps its partial sum.
- **Cost.** One column lookup for each row whose operand is 0.
- **Test.** `a_score_of_only_missing_attributes_is_zero`.
