# A negated glob from an empty list deleted every row

**Found by** the independent test of the fixes of queries.

**Cause.** The fix of loss-38 took only a whole pattern `{}` for an empty list. `{}/**` matches a few unusual paths, so its negation was not always true.

**Fix.** Empty braces anywhere stand for an empty list, which matches nothing.

**Test.** `api/vacuous_filters.rs`.
