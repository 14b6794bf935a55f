# loss-3: operands of the wrong shape were reinterpreted

- **Found by** the independent review of suspected losses.
- **Symptom.** `NotContains` on a string acted as `NotEq`, and `null` passed as a list. Both deleted other rows.
- **Cause.** The parser mapped `In`, `Contains` and `ContainsAny` to one predicate, and wrapped any scalar in a list. Filters on untyped attributes skipped all checks.
- **Fix.** `Contains` is an array comparison, with the checks of `AnyLt`. Checks that need no type run first, for every attribute.
- **Tests.** `an_operand_of_the_wrong_shape_is_refused`, `a_repeated_json_key_is_refused`.

The audit of all operators and write fields:

| Input | Decision |
|---|---|
| `null` for a list, a scalar for a negated list, `null` in `Contains` or `ContainsAny` | 400 |
| An invalid pattern, a list for a scalar, or a misplaced `$ref_new` on an untyped attribute | 400 |
| A repeated key in `schema` or in an options object, of which the last won | 400 |
| A scalar for a list that is not negated | Kept: it matches only that value |
| `null` in the list of `In`; `Gte null`; `$ref_new` in a delete | Kept: `null` is the missing value |
| A datetime operand with microseconds | Kept: it is truncated like the stored value, so `Eq` finds what was written |
| `*_allow_partial` without its filter; `distance_metric` without a vector | Kept: ignoring them changes no further row |
