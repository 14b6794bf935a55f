# An import of an invalid long row erased the stored row

- **Found by** the independent test of the fixes of memory. [The import with patches](row-of-many-elements-fails-export.md) caused it.
- **Symptom.** `import` refused a row with a list of 9M numbers, but left only the id of the stored row.
- **Cause.** The upsert without the long values committed before a node had seen those.
- **Fix.** Each patch is first sent with a condition that no row satisfies. `import` also checks a lower bound of the document's size.
- **Rejected.** The length of the text as the size of a string would refuse valid UUIDs, datetimes and bytes.
- **Cost.** The long values are sent twice. A refused row may add attributes to the schema.
- **What remains.** The writes of such a row are not atomic. An interruption between them, or strings that exceed a document only by their exact size, leave a part of the row.
- **Test.** `row_beyond_one_write_replaces_the_stored_row_only_if_it_is_valid`.
