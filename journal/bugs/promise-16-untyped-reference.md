# promise-16: `$ref_new` to an untyped attribute was a 400

- **Found by** the independent review of suspected losses.
- **Symptom.** The first write of a compare-and-set failed while its `previous_hash` had only been null.
- **Cause.** The binder handled only the case in which both attributes were untyped.
- **Fix.** An untyped attribute is null on either side of the comparison. It costs nothing.
- **Test.** `a_condition_compares_an_untyped_attribute_as_null`.
