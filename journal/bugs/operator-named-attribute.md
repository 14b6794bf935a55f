# An attribute named `Attribute` or `Highlight` could not be ordered by

- **Found by** the independent test of clients and exactness.
- **Symptom.** `["Attribute", "asc"]` was a 400, or ranked by an attribute named `asc`.
- **Cause.** The parser excluded both names from sort keys.
- **Fix.** The binder decides by the schema. If it has both attributes, the ranking is a 400 that names the unambiguous forms.
- **Test.** `orders_by_an_attribute_with_the_name_of_an_operator`.
