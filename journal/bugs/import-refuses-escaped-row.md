# `import` refused an exported row of control characters

- **Found by** the independent test of the operator's procedures.
- **Symptom.** Patches gave a row 48 MB of control characters. Its export succeeded, and neither format could be imported.
- **Cause.** JSON takes six bytes for each, so the row exceeded one write and the limit of a line, both 256 MiB.
- **Fix.** A line may have 512 MiB. [Patches](row-of-many-elements-fails-export.md) then restore the long values.
- **Test.** `row_of_control_characters_fails_import.py`.
