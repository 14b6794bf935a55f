# `$ref_new` refused attributes of different numeric types

- **Found by** the independent test of clients and exactness.
- **Symptom.** A compare-and-set became a 400 once a fraction had widened one of its two attributes.
- **Cause.** The binder required equal types.
- **Fix.** The incoming value is converted exactly like a literal operand, once for each row.
- **Test.** `a_condition_compares_attributes_of_different_numeric_types`.
