# The backup's time excluded a namespace that its status no longer named

**Found by** the independent test of restores.

**Symptom.** The reported time had passed a damaged namespace. After one retry with another error, or a restart, a promotion named no exception, although an earlier write was missing.

**Cause.** The stored watermarks never fall, but each merge replaced the stored failures by the current ones of the nodes.

**Fix.** The merge keeps the name until a node that does not exclude it reaches the watermark of its slot. A node excludes only names that its own progress lists,
and the merge does not raise the watermark of a slot whose damaged name it must truncate.

**Cost.** Release 0.4.0 lacks this rule, and the same test showed that its commands ignore the names. So below format version 5 a damaged namespace stops the time again. The status can list a namespace twice, with its damage and its latest error.

**Open.** A new owner finds no task for a head that is missing, and then drops its name. It cannot tell which writes such a head had.

**Tests.** `status_names_an_excluded_namespace_*` and `reported_time_waits_for_a_damaged_namespace_in_format_version_4` in `backup/damaged_namespaces.rs`.
