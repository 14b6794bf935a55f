# `import` refused an empty list of objects, and one UUID in two spellings

**Found by** the independent test of the operator's tools.

**Symptom.** Both gave a 400.

**Cause.** Each cell chose its type by its first element, and ids were compared as JSON.

**Fix.** `[]` becomes JSON text in a column that is a string, or has had a list of objects up to the end of the batch. Ids
are compared as UUIDs or integers.

That left `[]` missing in earlier batches, for lists of scalars too, since a node cannot store it without a type. `import` now
keeps those ids, reads the schema after each batch, and patches the rows once their column has a type. A first pass over the file
would not work for standard input.

**Test.** `import_accepts_empty_object_lists_and_each_spelling_of_an_id`, `imported_empty_lists_do_not_depend_on_the_batch_size`.
