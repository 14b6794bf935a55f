# Matching lines differed from `grep -n`

**Found by** the trial of public bug reports, and the independent test of queries.

**Symptom.** `(?m)^\s*def ` reported a definition under the number of the blank line before it, and `(?m)^\s*$` omitted lines. The globs `{*a*,*b*}` and `**/*a*` marked all preceding text.

**Cause.** The pattern ran on the whole string, where `\s` also matches a line feed. Only a wildcard at the very end of a glob's expression was removed.

**Fix.** Each line is searched by itself. The text between those matches is then searched for matches that need a line feed. If some line matches by itself, such a match must have
more than white space on both sides of it, unless the pattern has a literal `\n`. Returning only the lines of `grep` was rejected: `foo\s+bar` would lose its wrapped occurrences in just those rows that also have a plain one.
A glob's wildcards are removed through braces and optional directories.

**Test.** `api/matching_lines.rs`.
