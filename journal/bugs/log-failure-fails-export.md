# A full log disk prevented backups

**Found by** the independent test of the fixes to the commands.

**Symptom.** If standard error failed, `export` exited with 101 and left no file. `import` exited with 101 too.

**Cause.** `eprintln!` panics if its write fails.

**Fix.** Both commands ignore the failure of a notice.

**Test.** `test_export_and_import_succeed_if_standard_error_fails`.
