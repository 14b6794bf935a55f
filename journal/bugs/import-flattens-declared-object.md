# `import` flattened an object that was a vector or a declared attribute

- **Found by** the independent test of clients and connectors.
- **Symptom.** A `Float32Array` from `JSON.stringify` became 384 float attributes. An object in a declared full-text column left that attribute empty.
- **Cause.** The readers flattened objects before any code knew the declarations.
- **Fix.** The readers receive them. An object in a column that `--schema` types, or that has a text index, is one value: JSON text for `string`, and otherwise an error. An object whose keys are the indexes of numbers is a list, where a list would be a vector.
- **Rejected.** Refusing every object named `vector` would refuse Qdrant's `vector.dense`. Taking any `string` of the namespace as declared would make a rerun store other attributes than the first run, which may have inferred it; that case gets a notice.
- **Test.** `test_typed_array_of_javascript_is_a_vector`, `test_object_in_a_declared_column_is_one_value`.
