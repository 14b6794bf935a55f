# A glob from an empty list deleted every row

**Found by** the independent test of queries.

**Symptom.** `"{" + ",".join([]) + "}**"` and `"" + "**/*"` passed the check that refuses `*`. So did `{a/,}**`, `Regex "(?s)^.*\z"` and `Gte ""`. `delete_by_filter` deleted every row, and a token read all.

**Cause.** The check knew spellings: only asterisks in a glob, and certain anchors in a regular expression.

**Fix.** It searches the pattern's automaton for a string without a match and without a line end, so `^.*$` stays refused. The lower bound `""` counts like null, and `{}` like an empty list.
The library's lazy DFA was rejected: it cannot evaluate a Unicode word boundary, and has a state for each prefix of a list of directories. Keeping only minimal sets of states decides such a list in a few.
After 20M steps for one filter, the remaining patterns are accepted: the check is for accidents.

**Cost.** A write or a token compiles each pattern that matches the empty string once more.

**Test.** `api/vacuous_filters.rs`.
