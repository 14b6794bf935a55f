# Verification passed a backup that lacked a namespace

**Found by** the independent test of the operator's tools.

**Symptom.** `verify --check-backup` reported a complete backup after one namespace was removed from it and another rolled back. It also passed a
restore point's record that another one had replaced.

**Cause.** It listed only the checked store, and tested only the checksum of a record.

**Fix.** It lists both stores, and names each copy that lacks a write from before its slot's watermark. If the store's and the node's clock disagree
about that, it reads the copy again after 15 s. A record must have its point's namespace and version, also when it is copied.

**Test.** The tests of `backup/verification.rs`.
