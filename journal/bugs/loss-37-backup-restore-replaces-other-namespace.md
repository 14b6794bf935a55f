# `restore --from-backup --into` replaced an unrelated namespace (loss-37)

**Found by** the independent test of public bug reports.

**Cause.** The route did not apply the rule of branches and copies, that the destination has no rows.

**Fix.** A restore under another name applies it, before the copy and in the commit. A damaged destination may have rows, so it is refused too. `replace: true` is the
earlier behavior, as for a branch.

**Test.** `restore_into_a_namespace_with_rows_is_refused`.
