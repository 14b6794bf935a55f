# A column of concatenated base64 vectors is refused if its JSON has escapes

**Found by** the independent test of clients. Also in 0.4.0.

**How it showed.** `upsert_columns.vector` as one base64 string got a 400 if the JSON writer escapes `/`, `+` or `=`, as those of PHP, .NET and Gson do by default.

**Cause.** Both parsers decoded the raw text of the string. A single vector fell back to the generic parser, and a column had no such fallback.

**Fix.** A string with an escape is parsed first. A large body is unescaped one row at a time, since a copy of the string would be outside the memory budget.

**Cost.** A large body's column is scanned once more. That was not timed.

**Test.** `concatenated_vectors_are_divided_alike`.
